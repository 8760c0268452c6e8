#include "catalog/title.h"

#include <spdlog/spdlog.h>

#include "base/quoted_text.h"
#include "catalog/checksum.h"
#include "smoothing/precompute.h"

namespace wavelength {
namespace {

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
  return renditions;
}

}  // namespace

Title::Title(TitleIndexEntry entry, WordSpan ladder_words, std::shared_ptr<const void> storage)
    : entry_(std::move(entry)), ladder_words_(ladder_words), storage_(std::move(storage)) {}

Status Title::VerifyChecksums() const {
  if (const auto& renditions = LoadRenditions(); !renditions) return renditions.error();
  return {};
}

RenditionLadder Title::renditions() const {
  const auto& renditions = LoadRenditions();
  return renditions ? RenditionLadder(*renditions) : RenditionLadder();
}

const Result<std::vector<Rendition>>& Title::LoadRenditions() const {
  std::call_once(load_flag_, [this] {
    renditions_ = VerifyAndDecodeLadder(entry_, ladder_words_);
    if (renditions_) return;
    renditions_ =
        renditions_.error().WithContext(fmt::format("title {} is corrupt", QuoteText(id())));
    spdlog::error("{}", renditions_.error().message);
  });
  return renditions_;
}

}  // namespace wavelength
