#pragma once

#include "tests/ingest/media_fixture.h"

namespace wavelength {

class AudioFixture : public MediaFixture {
 protected:
  // Of each channel of one audio track, in multiples of 100 Hz, during 0.5 s from `start_s`.
  std::vector<int> MeasureFrequencies(int track_index, double start_s = 0.2) const {
    std::istringstream output(
        RunScript(fmt::format("ffmpeg -i title/rendition-0.ts -map 0:a:{} -af "
                              "atrim=start_sample={:.0f}:end_sample={:.0f},astats -f null - 2>&1 | "
                              "grep -oP 'Zero crossings rate: \\K[0-9.]+'",
                              track_index, 48'000 * start_s, 48'000 * (start_s + 0.5))));
    std::vector<int> frequencies;
    for (double rate = 0; output >> rate;)
      frequencies.push_back(static_cast<int>(std::lround(rate * 240)));
    return frequencies;
  }

  std::vector<std::string> BuildAudioLanguages(std::initializer_list<std::string_view> names) {
    return BuildTitle(names).value()->metadata().audio_languages;
  }
};

}  // namespace wavelength
