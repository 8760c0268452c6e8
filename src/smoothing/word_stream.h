#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

// Precomputed data is stored as little-endian 64-bit words, so that it can be used in place.
namespace wavelength {

static_assert(std::endian::native == std::endian::little);

using WordSpan = std::span<const uint64_t>;

inline std::string_view ViewAsBytes(WordSpan words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

// Appends the length of `text` in bytes, then its bytes, padded with zeros to a whole word.
void AppendString(std::string_view text, std::vector<uint64_t>& words);

// Reads words in sequence. Results point into the input. A read past the end returns zero or an
// empty result and sets has_failed(), so that the caller needs only one check, at the end.
class WordReader {
 public:
  explicit WordReader(WordSpan words) : remaining_(words) {}

  WordSpan ReadWords(uint64_t count);
  uint64_t ReadWord();
  int64_t ReadInteger() { return static_cast<int64_t>(ReadWord()); }
  std::string_view ReadString();
  // The length of a list whose elements take at least one word each.
  size_t ReadCount();

  void MarkFailed() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }

 private:
  WordSpan remaining_;
  bool has_failed_ = false;
};

}  // namespace wavelength
