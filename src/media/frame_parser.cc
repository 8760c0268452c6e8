#include "media/frame_parser.h"

#include "media/synthetic_frame_parser.h"
#include "media/ts_frame_parser.h"

namespace wavelength {

std::unique_ptr<FrameParser> MakeFrameParser(const FrameParserOptions& options) {
  if (options.is_synthetic) return std::make_unique<SyntheticFrameParser>(options);
  return std::make_unique<TsFrameParser>(options);
}

}  // namespace wavelength
