#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Entropy coding with static frequencies, by range asymmetric numeral systems (rANS).
namespace wavelength {

inline constexpr int kFrequencyBitCount = 15;
inline constexpr uint32_t kTotalFrequency = 1U << kFrequencyBitCount;
inline constexpr uint64_t kMinRansState = uint64_t{1} << 31;

// The frequencies of the symbols of one context. They sum to kTotalFrequency, unless it is empty.
class SymbolTable {
 public:
  struct Entry {
    uint16_t symbol = 0;
    uint16_t frequency = 0;
    uint16_t first_slot = 0;  // The sum of the preceding frequencies.
  };

  SymbolTable() = default;
  // `entries` ascend by symbol, and their frequencies are as above. Ignores their first_slot.
  explicit SymbolTable(std::vector<Entry> entries);
  // counts[s] is the number of occurrences of symbol s, for at most 4,096 symbols.
  static SymbolTable FromCounts(std::span<const uint32_t> counts);

  std::span<const Entry> entries() const { return entries_; }
  // `symbol` must have an entry.
  const Entry& FindBySymbol(uint32_t symbol) const;
  // The table must not be empty.
  const Entry& FindBySlot(uint32_t slot) const {
    const Entry* entry = &entries_[first_indices_[slot >> kSlotShift]];
    while (slot >= uint32_t{entry->first_slot} + entry->frequency) ++entry;
    return *entry;
  }

 private:
  static constexpr int kSlotShift = 8;

  std::vector<Entry> entries_;
  std::array<uint16_t, (kTotalFrequency >> kSlotShift)> first_indices_{};  // By slot >> kSlotShift.
};

class RansEncoder {
 public:
  void PutSymbol(const SymbolTable& table, uint32_t symbol);
  // Stores the low `count` bits of `bits` uncompressed.
  void PutBits(uint64_t bits, int count);
  // Returns the code of all that was put since the last call.
  std::string TakeCode();

 private:
  struct Interval {
    uint16_t first_slot;
    uint16_t frequency;
  };

  std::vector<Interval> intervals_;  // The coder works from the last to the first.
};

// Reads what RansEncoder was given, in the same order. Any other code yields arbitrary values.
class RansDecoder {
 public:
  explicit RansDecoder(std::string_view code) : code_(code) {
    state_ = TakeWord();
    state_ = state_ << 32 | TakeWord();
  }

  // `table` must not be empty.
  uint32_t TakeSymbol(const SymbolTable& table) {
    if (table.entries().size() == 1) return table.entries()[0].symbol;
    const uint32_t slot = state_ & (kTotalFrequency - 1);
    const SymbolTable::Entry& entry = table.FindBySlot(slot);
    SetState(entry.frequency * (state_ >> kFrequencyBitCount) + slot - entry.first_slot);
    return entry.symbol;
  }

  uint64_t TakeBits(int count) {
    uint64_t bits = 0;
    for (int shift = 0; shift < count; shift += kFrequencyBitCount) {
      const int padding = std::max(kFrequencyBitCount - (count - shift), 0);
      const uint64_t slot = state_ & (kTotalFrequency - 1);
      bits |= slot >> padding << shift;
      SetState((state_ >> kFrequencyBitCount << padding) + (slot & ((1U << padding) - 1)));
    }
    return bits;
  }

  // True once exactly the whole code has been read.
  bool IsAtEnd() const { return code_.empty() && state_ == kMinRansState; }

 private:
  void SetState(uint64_t state) {
    state_ = state < kMinRansState ? state << 32 | TakeWord() : state;
  }

  uint32_t TakeWord() {
    uint32_t word = 0;
    if (code_.size() < sizeof word) return 0;
    std::memcpy(&word, code_.data(), sizeof word);
    code_.remove_prefix(sizeof word);
    return word;
  }

  std::string_view code_;
  uint64_t state_ = 0;
};

}  // namespace wavelength
