#include "controller/driver/audit/compact/rans_coder.h"

#include <numeric>
#include <ranges>

#include "base/check.h"

namespace wavelength {

SymbolTable::SymbolTable(std::vector<Entry> entries) : entries_(std::move(entries)) {
  uint32_t slot = 0;
  size_t filled_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    entries_[index].first_slot = slot;
    slot += entries_[index].frequency;
    while (filled_count << kSlotShift < slot) first_indices_.at(filled_count++) = index;
  }
}

SymbolTable SymbolTable::FromCounts(std::span<const uint32_t> counts) {
  const uint64_t total_count = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  if (total_count == 0) return {};
  // Each symbol that occurs gets one slot, and its share of the others.
  const uint64_t shared_slot_count =
      kTotalFrequency - (counts.size() - std::ranges::count(counts, 0U));
  std::vector<Entry> entries;
  uint32_t free_slot_count = kTotalFrequency;
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] == 0) continue;
    const auto frequency = 1 + counts[symbol] * shared_slot_count / total_count;
    entries.push_back({static_cast<uint16_t>(symbol), static_cast<uint16_t>(frequency)});
    free_slot_count -= frequency;
  }
  std::ranges::max_element(entries, {}, &Entry::frequency)->frequency += free_slot_count;
  return SymbolTable(std::move(entries));
}

const SymbolTable::Entry& SymbolTable::FindBySymbol(uint32_t symbol) const {
  const auto entry = std::ranges::lower_bound(entries_, symbol, {}, &Entry::symbol);
  WL_CHECK(entry != entries_.end() && entry->symbol == symbol);
  return *entry;
}

void RansEncoder::PutSymbol(const SymbolTable& table, uint32_t symbol) {
  const SymbolTable::Entry& entry = table.FindBySymbol(symbol);
  if (entry.frequency < kTotalFrequency) intervals_.push_back({entry.first_slot, entry.frequency});
}

void RansEncoder::PutBits(uint64_t bits, int count) {
  for (; count > 0; count -= kFrequencyBitCount, bits >>= kFrequencyBitCount) {
    const int padding = std::max(kFrequencyBitCount - count, 0);
    intervals_.push_back({static_cast<uint16_t>(bits << padding & (kTotalFrequency - 1)),
                          static_cast<uint16_t>(1U << padding)});
  }
}

std::string RansEncoder::TakeCode() {
  std::vector<uint32_t> words;
  uint64_t state = kMinRansState;
  for (const auto [first_slot, frequency] : std::views::reverse(intervals_)) {
    if (state >= (kMinRansState >> kFrequencyBitCount << 32) * frequency) {
      words.push_back(state);
      state >>= 32;
    }
    state = (state / frequency << kFrequencyBitCount) + state % frequency + first_slot;
  }
  intervals_.clear();
  words.push_back(state);
  words.push_back(state >> 32);
  std::ranges::reverse(words);
  return {reinterpret_cast<const char*>(words.data()), std::span(words).size_bytes()};
}

}  // namespace wavelength
