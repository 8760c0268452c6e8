#pragma once

#include <bit>
#include <memory>

#include "base/result.h"
#include "controller/driver/audit/compact/rans_coder.h"

// The statistics with which the values of one compact segment are coded. Each value belongs to a
// column, and is one token followed by the bits or bytes that the token leaves open. A token is a
// TokenKind with the class of a magnitude. Stored files depend on every constant here.
namespace wavelength {

using ColumnId = uint16_t;
inline constexpr size_t kColumnCount = 16384;

enum class TokenKind : uint8_t {
  kDictionary,  // The magnitude is an index into the column's dictionary.
  kLiteral,     // It is the number, or the size of the string.
  kRound,       // It is the number divided by kRoundNumberUnit.
};
inline constexpr uint64_t kRoundNumberUnit = 10'000;
inline constexpr uint32_t kClassCount = 512;
inline constexpr uint32_t kTokenCount = 3 * kClassCount;
// A string's bytes from this position on share the last table.
inline constexpr size_t kByteTableCount = 48;

// A class holds the magnitudes with the same width and the same highest four bits.
struct Token {
  Token(TokenKind kind, uint64_t magnitude)
      : bit_count(std::max(static_cast<int>(std::bit_width(magnitude)) - 4, 0)),
        symbol(static_cast<uint32_t>(kind) * kClassCount + 8 * bit_count +
               (magnitude >> bit_count)),
        bits(magnitude) {}

  static Token FromNumber(uint64_t number) {
    const bool is_round = number != 0 && number % kRoundNumberUnit == 0;
    return is_round ? Token(TokenKind::kRound, number / kRoundNumberUnit)
                    : Token(TokenKind::kLiteral, number);
  }

  int bit_count;  // This many low bits of `bits` follow the symbol.
  uint32_t symbol;
  uint64_t bits;
};

struct Column {
  SymbolTable tokens;
  std::vector<SymbolTable> bytes;  // Of literal strings, by position.
  // The dictionaries, by descending frequency.
  std::vector<uint64_t> numbers;
  std::vector<std::string> strings;
};

struct ColumnModel {
  static Result<ColumnModel> Parse(std::string_view data);
  std::string Serialize() const;

  // By ColumnId; null without values.
  std::vector<std::unique_ptr<Column>> columns = std::vector<std::unique_ptr<Column>>(kColumnCount);
};

// Reads the values of one block. After an invalid value, has_failed() is true.
class ValueReader {
 public:
  // Both arguments must outlive this object.
  ValueReader(const ColumnModel& model, std::string_view code) : model_(model), decoder_(code) {}

  uint64_t TakeNumber(ColumnId id) {
    const Column* column = model_.columns[id].get();
    const auto [kind, magnitude] = TakeToken(column);
    if (kind == TokenKind::kLiteral) return magnitude;
    if (kind == TokenKind::kRound) return magnitude * kRoundNumberUnit;
    if (magnitude < column->numbers.size()) return column->numbers[magnitude];
    has_failed_ = true;
    return 0;
  }

  // The result points into the model or into `buffer`.
  std::string_view TakeString(ColumnId id, size_t max_size, std::string& buffer);

  void SetFailed() { has_failed_ = true; }
  bool has_failed() const { return has_failed_; }
  bool IsAtEnd() const { return decoder_.IsAtEnd(); }

 private:
  std::pair<TokenKind, uint64_t> TakeToken(const Column* column) {
    if (column == nullptr) {
      has_failed_ = true;
      return {TokenKind::kLiteral, 0};
    }
    const uint32_t symbol = decoder_.TakeSymbol(column->tokens);
    const auto kind = static_cast<TokenKind>(symbol / kClassCount);
    const uint64_t magnitude_class = symbol % kClassCount;
    if (magnitude_class < 16) return {kind, magnitude_class};
    const int bit_count = static_cast<int>(magnitude_class / 8) - 1;
    return {kind, (8 + magnitude_class % 8) << bit_count | decoder_.TakeBits(bit_count)};
  }

  const ColumnModel& model_;
  RansDecoder decoder_;
  bool has_failed_ = false;
};

}  // namespace wavelength
