#include "controller/driver/audit/compact/column_encoder.h"

#include <xxhash.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <numeric>

namespace wavelength {
namespace {

// Bounds the memory for a column of unique values. A value that first occurs after this many others
// is too rare for the dictionary.
constexpr size_t kMaxCountedValueCount = 25'000;
// Each smaller number has a token of its own.
constexpr uint64_t kMinDictionaryNumber = 16;

struct StringHash {
  using is_transparent = void;
  size_t operator()(std::string_view text) const { return XXH3_64bits(text.data(), text.size()); }
};

void CountValue(auto& counts, const auto& value) {
  if (const auto entry = counts.find(value); entry != counts.end()) {
    ++entry->second;
  } else if (counts.size() < kMaxCountedValueCount) {
    counts.emplace(value, 1);
  }
}

// Returns the values for which an entry of the dictionary saves more bits than it takes, and
// replaces `counts` by their indices.
template <typename Value>
std::vector<Value> SelectDictionary(auto& counts, double total_count, auto count_literal_bits,
                                    auto count_entry_bits) {
  std::vector<std::pair<uint32_t, Value>> selection;
  for (const auto& [value, count] : counts) {
    if (count == 1) continue;
    const double saved_bits = count_literal_bits(value) - std::log2(total_count / count);
    if (count * saved_bits > count_entry_bits(value)) selection.emplace_back(count, value);
  }
  std::ranges::sort(selection, std::greater());
  counts = {};
  std::vector<Value> dictionary;
  for (auto& [count, value] : selection) {
    counts.emplace(value, dictionary.size());
    dictionary.push_back(std::move(value));
  }
  return dictionary;
}

}  // namespace

struct ColumnEncoder::Statistics {
  void SelectDictionaries(Column& column) {
    const double total_count = std::accumulate(token_counts.begin(), token_counts.end(), 0.0);
    const auto count_token_bits = [&](Token token) {
      return std::log2(total_count / token_counts[token.symbol]) + token.bit_count;
    };
    column.numbers = SelectDictionary<uint64_t>(
        numbers, total_count,
        [&](uint64_t number) { return count_token_bits(Token::FromNumber(number)); },
        [](uint64_t number) { return 8 * (std::bit_width(number) / 7 + 1); });
    // The cost of half a bit stands for the time that it takes to decode a byte.
    const auto count_string_bits = [&](const std::string& text) {
      double bit_count = count_token_bits({TokenKind::kLiteral, text.size()});
      for (size_t position = 0; position < text.size(); ++position) {
        const double count = GetByteCount(position, text[position]);
        bit_count += 0.5 + std::max(std::log2(total_count / count), 0.0);
      }
      return bit_count;
    };
    column.strings =
        SelectDictionary<std::string>(strings, total_count, count_string_bits,
                                      [](const std::string& text) { return 8 * text.size() + 8; });
    token_counts = {};
    byte_counts.clear();
  }

  uint32_t& GetByteCount(size_t position, char byte) {
    position = std::min(position, kByteTableCount - 1);
    if (position >= byte_counts.size()) byte_counts.resize(position + 1);
    return byte_counts[position][static_cast<uint8_t>(byte)];
  }

  // In the first pass, the count of each value. Afterwards, its index in the dictionary.
  boost::unordered_flat_map<uint64_t, uint32_t> numbers;
  boost::unordered_flat_map<std::string, uint32_t, StringHash, std::equal_to<>> strings;
  std::array<uint32_t, kTokenCount> token_counts{};
  std::vector<std::array<uint32_t, 256>> byte_counts;  // As Column::bytes.
};

ColumnEncoder::ColumnEncoder() : statistics_(kColumnCount) {}

ColumnEncoder::~ColumnEncoder() = default;

ColumnEncoder::Statistics& ColumnEncoder::GetStatistics(ColumnId id) {
  if (!statistics_[id]) statistics_[id] = std::make_unique<Statistics>();
  return *statistics_[id];
}

void ColumnEncoder::PutToken(ColumnId id, Token token) {
  if (pass_ != Pass::kEncode) {
    ++GetStatistics(id).token_counts[token.symbol];
    return;
  }
  encoder_.PutSymbol(model_.columns[id]->tokens, token.symbol);
  encoder_.PutBits(token.bits, token.bit_count);
}

void ColumnEncoder::PutNumber(ColumnId id, uint64_t number) {
  if (number >= kMinDictionaryNumber) {
    auto& numbers = GetStatistics(id).numbers;
    if (pass_ == Pass::kCountValues) {
      CountValue(numbers, number);
    } else if (const auto entry = numbers.find(number); entry != numbers.end()) {
      return PutToken(id, {TokenKind::kDictionary, entry->second});
    }
  }
  PutToken(id, Token::FromNumber(number));
}

void ColumnEncoder::PutString(ColumnId id, std::string_view text) {
  Statistics& statistics = GetStatistics(id);
  if (pass_ == Pass::kCountValues) {
    CountValue(statistics.strings, text);
  } else if (const auto entry = statistics.strings.find(text); entry != statistics.strings.end()) {
    return PutToken(id, {TokenKind::kDictionary, entry->second});
  }
  PutToken(id, {TokenKind::kLiteral, text.size()});
  for (size_t position = 0; position < text.size(); ++position) {
    if (pass_ == Pass::kEncode) {
      encoder_.PutSymbol(model_.columns[id]->bytes[std::min(position, kByteTableCount - 1)],
                         static_cast<uint8_t>(text[position]));
    } else {
      ++statistics.GetByteCount(position, text[position]);
    }
  }
}

void ColumnEncoder::FinishPass() {
  for (size_t id = 0; id < kColumnCount; ++id) {
    if (!statistics_[id]) continue;
    std::unique_ptr<Column>& column = model_.columns[id];
    if (pass_ == Pass::kCountValues) {
      column = std::make_unique<Column>();
      statistics_[id]->SelectDictionaries(*column);
      continue;
    }
    column->tokens = SymbolTable::FromCounts(statistics_[id]->token_counts);
    for (const auto& counts : statistics_[id]->byte_counts) {
      column->bytes.push_back(SymbolTable::FromCounts(counts));
    }
  }
  pass_ = pass_ == Pass::kCountValues ? Pass::kCountTokens : Pass::kEncode;
}

}  // namespace wavelength
