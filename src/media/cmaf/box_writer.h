#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace wavelength {

// Appends the boxes of ISO/IEC 14496-12 to a string, which must outlive it.
class BoxWriter {
 public:
  explicit BoxWriter(std::string& output) : output_(output) {}

  // `write_contents` takes no argument, and writes through this object.
  void WriteBox(std::string_view type, const auto& write_contents) {
    const size_t offset = size();
    WriteInteger(0, 4);
    WriteBytes(type);
    write_contents();
    ReplaceWord(offset, size() - offset);
  }

  // A box that has only these 32-bit words.
  void WriteWordBox(std::string_view type, std::initializer_list<uint64_t> words) {
    WriteBox(type, [&] { WriteWords(words); });
  }

  // These keep the low bytes of each value.
  void WriteInteger(uint64_t value, int byte_count) {
    while (byte_count-- > 0) output_ += static_cast<char>(value >> (8 * byte_count));
  }
  void WriteWords(std::initializer_list<uint64_t> words) {
    for (const uint64_t word : words) WriteInteger(word, 4);
  }
  void ReplaceWord(size_t offset, uint64_t word) {
    for (size_t index = 0; index < 4; ++index) {
      output_[offset + index] = static_cast<char>(word >> (24 - 8 * index));
    }
  }

  void WriteBytes(std::string_view bytes) { output_ += bytes; }
  void WriteZeros(size_t count) { output_.append(count, '\0'); }
  size_t size() const { return output_.size(); }

 private:
  std::string& output_;
};

// Each CMAF track is a file of its own.
inline constexpr uint32_t kCmafTrackId = 1;

}  // namespace wavelength
