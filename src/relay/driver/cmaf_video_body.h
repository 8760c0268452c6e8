#pragma once

#include <sys/uio.h>

#include "relay/driver/audio_segment_store.h"

namespace wavelength {

// Converts the stream's bytes of one segment to the body of a CMAF video response, and passes their
// audio to a store. Used by one thread at a time.
class CmafVideoBody {
 public:
  struct Options {
    std::shared_ptr<AudioSegmentStore> store;
    AudioSegmentStore::SessionKey session_key;
    TsTicks time_offset{};
  };

  CmafVideoBody(Options options, const SegmentInterval& interval)
      : options_(std::move(options)),
        interval_(interval),
        repackager_(interval, options_.time_offset) {
    options_.store->BeginVideo(options_.session_key, interval.index);
  }
  CmafVideoBody(CmafVideoBody&&) = delete;

  ~CmafVideoBody() {
    options_.store->EndVideo(options_.session_key, interval_,
                             is_complete_ ? std::optional(repackager_.TakeAudio()) : std::nullopt);
  }

  void AppendInput(std::span<const iovec> buffers, Bytes size) {
    repackager_.ReserveInput(size.count());
    for (const iovec& buffer : buffers) {
      repackager_.AppendInput({static_cast<const char*>(buffer.iov_base), buffer.iov_len});
    }
  }

  // Appends the frames that are complete. No input may follow a call with `is_input_complete`.
  void WriteFrames(bool is_input_complete, std::string& output) {
    is_complete_ = is_input_complete;
    repackager_.WriteChunk(is_input_complete, output);
  }

 private:
  const Options options_;
  const SegmentInterval interval_;
  VideoRepackager repackager_;
  bool is_complete_ = false;
};

}  // namespace wavelength
