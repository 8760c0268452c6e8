#include "smoothing/word_stream.h"

#include <algorithm>

namespace wavelength {
namespace {

uint64_t CountWords(uint64_t byte_count) { return byte_count / 8 + (byte_count % 8 != 0); }

}  // namespace

void AppendString(std::string_view text, std::vector<uint64_t>& words) {
  words.push_back(text.size());
  const size_t first_word = words.size();
  words.resize(first_word + CountWords(text.size()));
  std::ranges::copy(text, reinterpret_cast<char*>(words.data() + first_word));
}

WordSpan WordReader::ReadWords(uint64_t count) {
  if (count > remaining_.size()) MarkFailed();
  if (has_failed_) return {};
  const WordSpan words = remaining_.first(count);
  remaining_ = remaining_.subspan(count);
  return words;
}

uint64_t WordReader::ReadWord() {
  const WordSpan words = ReadWords(1);
  return words.empty() ? 0 : words.front();
}

std::string_view WordReader::ReadString() {
  const uint64_t size = ReadWord();
  return ViewAsBytes(ReadWords(CountWords(size))).substr(0, size);
}

size_t WordReader::ReadCount() {
  const uint64_t count = ReadWord();
  if (count > remaining_.size()) MarkFailed();
  return has_failed_ ? 0 : count;
}

}  // namespace wavelength
