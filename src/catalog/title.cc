#include "catalog/title.h"

#include <spdlog/spdlog.h>

#include "base/quoted_text.h"
#include "catalog/checksum.h"
#include "smoothing/ladder_validation.h"
#include "smoothing/precompute.h"

namespace wavelength {
namespace {

// A file that is being overwritten can be intact again later.
constexpr Duration kLoadRetryDelay = 1s;

Result<std::vector<Rendition>> VerifyAndDecodeLadder(const TitleIndexEntry& entry, WordSpan words) {
  if (const uint64_t checksum = ComputeWordChecksum(words); checksum != entry.ladder_checksum) {
    return MakeError(ErrorCode::kDataLoss, "ladder checksum is {:016x}; expected {:016x}", checksum,
                     entry.ladder_checksum);
  }
  WL_ASSIGN_OR_RETURN(auto renditions, DecodeLadder(words));
  if (std::ssize(renditions) != entry.rendition_count) {
    return MakeError(ErrorCode::kDataLoss, "the ladder has {} renditions; expected {}",
                     renditions.size(), entry.rendition_count);
  }
  WL_RETURN_IF_ERROR(ValidateLadderValues(renditions));
  return renditions;
}

}  // namespace

Title::Title(TitleIndexEntry entry, WordSpan ladder_words, std::shared_ptr<const void> storage)
    : entry_(std::move(entry)),
      ladder_words_(ladder_words),
      storage_(std::move(storage)),
      ladder_word_count_(ladder_words.size()) {}

Title::Title(TitleIndexEntry entry, size_t ladder_word_count, LadderReader read_ladder,
             std::shared_ptr<const void> storage)
    : entry_(std::move(entry)),
      storage_(std::move(storage)),
      read_ladder_(std::move(read_ladder)),
      ladder_word_count_(ladder_word_count) {}

std::shared_ptr<const Title> Title::CopyToMemory(
    std::function<Result<std::string>()> read_file) const {
  TitleIndexEntry entry = entry_;
  std::shared_ptr<const std::vector<uint64_t>> trace;
  if (auto& recipe = entry.metadata.recipe) {
    trace =
        std::make_shared<const std::vector<uint64_t>>(recipe->trace.begin(), recipe->trace.end());
    recipe->trace = *trace;
  }
  const auto read_ladder = [read_file = std::move(read_file)](std::span<uint64_t> words) -> Status {
    WL_ASSIGN_OR_RETURN(const std::string contents, read_file());
    const size_t size = std::min(contents.size(), words.size_bytes());
    contents.copy(reinterpret_cast<char*>(words.data()), size, contents.size() - size);
    return {};
  };
  return std::make_shared<Title>(std::move(entry), ladder_word_count_, read_ladder,
                                 std::move(trace));
}

Status Title::VerifyChecksums() const {
  if (is_loaded_) return {};
  const std::scoped_lock lock(load_mutex_);
  if (is_loaded_ || ReadClock() < next_load_time_) return load_status_;
  const Status status = LoadRenditions();
  if (status) {
    is_loaded_ = true;
    return load_status_ = status;
  }
  const Error error =
      status.error().WithContext(fmt::format("title {} is corrupt", QuoteText(id())));
  if (load_status_) spdlog::error("{}", error.message);
  next_load_time_ = ReadClock() + kLoadRetryDelay;
  return load_status_ = error;
}

RenditionLadder Title::renditions() const {
  return is_loaded_ || VerifyChecksums() ? RenditionLadder(renditions_) : RenditionLadder();
}

Status Title::LoadRenditions() const {
  if (read_ladder_) {
    ladder_copy_.resize(ladder_word_count_);
    WL_RETURN_IF_ERROR(read_ladder_(ladder_copy_));
  }
  WL_ASSIGN_OR_RETURN(renditions_,
                      VerifyAndDecodeLadder(entry_, read_ladder_ ? ladder_copy_ : ladder_words_));
  return {};
}

}  // namespace wavelength
