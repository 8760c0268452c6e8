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

std::shared_ptr<const Title> Title::CopyToMemory(
    std::function<Result<std::string>()> read_file) const {
  TitleIndexEntry entry = entry_;
  std::shared_ptr<const std::vector<uint64_t>> trace;
  if (auto& recipe = entry.metadata.recipe) {
    trace =
        std::make_shared<const std::vector<uint64_t>>(recipe->trace.begin(), recipe->trace.end());
    recipe->trace = *trace;
  }
  const auto copy = std::make_shared<Title>(std::move(entry), WordSpan(), std::move(trace));
  copy->read_file_ = std::move(read_file);
  copy->ladder_word_count_ = ladder_words_.size();
  return copy;
}

Status Title::VerifyChecksums() const {
  if (const auto& renditions = LoadRenditions(); !renditions) return renditions.error();
  return {};
}

RenditionLadder Title::renditions() const {
  const auto& renditions = LoadRenditions();
  return renditions ? RenditionLadder(*renditions) : RenditionLadder();
}

Result<WordSpan> Title::ReadLadderWords() const {
  if (!read_file_) return ladder_words_;
  WL_ASSIGN_OR_RETURN(const std::string contents, read_file_());
  ladder_copy_.resize(ladder_word_count_);
  const size_t size = std::min(contents.size(), std::span(ladder_copy_).size_bytes());
  contents.copy(reinterpret_cast<char*>(ladder_copy_.data()), size, contents.size() - size);
  return WordSpan(ladder_copy_);
}

const Result<std::vector<Rendition>>& Title::LoadRenditions() const {
  std::call_once(load_flag_, [this] {
    const Result<WordSpan> words = ReadLadderWords();
    renditions_ = words ? VerifyAndDecodeLadder(entry_, *words) : words.error();
    if (renditions_) return;
    renditions_ =
        renditions_.error().WithContext(fmt::format("title {} is corrupt", QuoteText(id())));
    spdlog::error("{}", renditions_.error().message);
  });
  return renditions_;
}

}  // namespace wavelength
