#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// The variable-length integers of Protocol Buffers.
namespace wavelength {

inline void AppendVarint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// Maps 0, -1, 1, -2 and so on, in two's complement, to 0, 1, 2, 3 and so on.
inline uint64_t EncodeZigzag(uint64_t value) { return value << 1 ^ (0 - (value >> 63)); }
inline uint64_t DecodeZigzag(uint64_t value) { return value >> 1 ^ (0 - (value & 1)); }

// After a read past the end, has_failed() is true, and all reads return 0 or nothing.
class VarintReader {
 public:
  explicit VarintReader(std::string_view input) : input_(input) {}

  uint64_t TakeVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    SetFailed();
    return 0;
  }

  std::string_view TakeBytes(uint64_t size) {
    if (size > input_.size()) SetFailed();
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(bytes.size());
    return bytes;
  }

  // The number of the following elements, each of which has at least one byte.
  size_t TakeCount() {
    const uint64_t count = TakeVarint();
    if (count > input_.size()) SetFailed();
    return has_failed_ ? 0 : count;
  }

  void SetFailed() {
    has_failed_ = true;
    input_ = {};
  }
  bool has_failed() const { return has_failed_; }
  std::string_view remaining_input() const { return input_; }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace wavelength
