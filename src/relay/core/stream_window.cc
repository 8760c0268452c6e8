#include "relay/core/stream_window.h"

#include <algorithm>
#include <ranges>

namespace wavelength {

StreamWindow::~StreamWindow() {
  if (published_fill_) resources_.EraseCacheFill(id_);
}

void StreamWindow::Reset(Bytes offset) {
  reads_.clear();
  own_buffer_.Reset(offset);
  sent_offset_ = fetched_offset_ = offset;
}

void StreamWindow::Seek(Bytes offset) {
  const bool is_drained = offset == fetched_offset_ && reads_.empty();
  if (offset < sent_offset_ || offset > fetched_offset_ || is_drained) return Reset(offset);
  sent_offset_ = offset;
  own_buffer_.DiscardBefore(offset);
}

void StreamWindow::Truncate(Bytes offset) {
  while (!reads_.empty() && reads_.back().offset >= offset) reads_.pop_back();
  if (!reads_.empty()) reads_.back().valid_end_offset = std::min(GetRequestedOffset(), offset);
  fetched_offset_ = std::clamp(offset, sent_offset_, fetched_offset_);
}

void StreamWindow::SwapBytes(StreamWindow& other) {
  own_buffer_.SwapBlocks(other.own_buffer_);
  std::swap(sent_offset_, other.sent_offset_);
  std::swap(fetched_offset_, other.fetched_offset_);
  reads_.swap(other.reads_);
}

void StreamWindow::PublishAsCacheFill(const RelayPlan& plan) {
  published_fill_ =
      std::make_shared<CachedRendition>(resources_.allocator(), plan.title_version,
                                        *plan.splice_map.LocateOffset(0_B), plan.GetCacheSize());
  // A window can begin and end within a block.
  published_fill_->buffer.Reserve(plan.GetCacheSize() + resources_.allocator().block_size());
  resources_.PublishCacheFill(id_, published_fill_);
}

void StreamWindow::SetCacheSize(Bytes size) {
  if (!published_fill_) return;
  published_fill_->max_size = size;
  DiscardCachedBytes(GetRequestedOffset());
}

void StreamWindow::DiscardCachedBytes(Bytes end_offset) {
  CachedRendition& fill = *published_fill_;
  const Bytes size = std::min(end_offset - fill.max_size, fetched_offset_);
  if (size <= fill.discarded_size.load()) return;
  const std::lock_guard lock(fill.discard_mutex);
  fill.discarded_size.store(size);
  fill.buffer.DiscardBefore(size);
}

void StreamWindow::ResolveCacheFill(const RelayPlan& plan) {
  cached_splices_.clear();
  if (plan.cache_fill_id == 0 || plan.clock_mode == pb::CLOCK_STOPPED) return;
  for (const pb::Splice& splice : std::views::reverse(plan.splice_map.splices())) {
    const Bytes splice_offset(splice.stream_offset());
    const Bytes offset = std::max(splice_offset, sent_offset_);
    const SourcePosition source = *plan.splice_map.LocateOffset(offset);
    auto fill = cached_splices_.empty() ? resources_.FindCacheFill(plan.cache_fill_id)
                                        : resources_.FindCacheFill(plan.title_version, source);
    if (!fill || !fill->CoversPosition(plan.title_version, source)) return;
    const Bytes shift = source.offset - fill->start.offset - offset;
    cached_splices_.push_back({splice_offset, shift, std::move(fill)});
    if (splice_offset <= sent_offset_) return;
  }
}

void StreamWindow::RecordCacheDemand(const RelayPlan& plan, Bytes end_offset) {
  for (const auto& [offset, shift, fill] : cached_splices_) {
    if (offset >= end_offset) continue;
    const Bytes size = std::min(end_offset, plan.splice_map.FindNextSplice(offset)) + shift;
    Bytes demanded_size = fill->demanded_size.load();
    while (demanded_size < size &&
           !fill->demanded_size.compare_exchange_weak(demanded_size, size)) {
    }
  }
}

const StreamWindow::CachedSplice* StreamWindow::FindCachedSplice(Bytes offset) const {
  const auto splice = std::ranges::lower_bound(cached_splices_, offset, std::greater(),
                                               &CachedSplice::stream_offset);
  return splice == cached_splices_.end() ? nullptr : &*splice;
}

Bytes StreamWindow::GetFetchEnd(const RelayPlan& plan) const {
  if (LacksCacheFill(plan)) return 0_B;
  return cached_splices_.empty() ? plan.end_offset : cached_splices_.back().stream_offset;
}

Bytes StreamWindow::GetAvailableEnd(const RelayPlan& plan) const {
  Bytes offset = fetched_offset_;
  while (const CachedSplice* splice = FindCachedSplice(offset)) {
    const Bytes filled_end = splice->fill->filled_size.load() - splice->shift;
    const Bytes splice_end = plan.splice_map.FindNextSplice(offset);
    if (filled_end < splice_end) return std::max(offset, filled_end);
    offset = splice_end;
  }
  return offset;
}

std::shared_lock<std::shared_mutex> StreamWindow::LockNextBytes() const {
  const CachedSplice* splice = FindCachedSplice(sent_offset_);
  return splice ? std::shared_lock(splice->fill->discard_mutex)
                : std::shared_lock<std::shared_mutex>();
}

std::optional<MediaWrite> StreamWindow::GetNextWrite(const RelayPlan& plan,
                                                     Bytes end_offset) const {
  end_offset =
      std::min({end_offset, GetAvailableEnd(plan), plan.splice_map.FindNextSplice(sent_offset_)});
  if (end_offset <= sent_offset_) return std::nullopt;
  const SourcePosition source = *plan.splice_map.LocateOffset(sent_offset_);
  if (sent_offset_ < fetched_offset_) {
    const Bytes size = std::min(end_offset, fetched_offset_) - sent_offset_;
    return MediaWrite{{&own_buffer_, sent_offset_, size}, source};
  }
  const CachedSplice& splice = *FindCachedSplice(sent_offset_);
  if (sent_offset_ + splice.shift < splice.fill->discarded_size.load()) return std::nullopt;
  return MediaWrite{{&splice.fill->buffer, sent_offset_ + splice.shift, end_offset - sent_offset_},
                    source};
}

Bytes StreamWindow::GetRequestedOffset() const {
  return reads_.empty() ? fetched_offset_ : reads_.back().valid_end_offset;
}

Bytes StreamWindow::BeginRead(ReadId id, Bytes end_offset) {
  const Bytes offset = GetRequestedOffset();
  if (published_fill_) {
    end_offset =
        std::max(offset, std::min(end_offset, fetched_offset_ + published_fill_->max_size));
    DiscardCachedBytes(end_offset);
  }
  end_offset = GetFetchBuffer().Extend(end_offset);
  if (end_offset > offset) reads_.push_back({id, offset, end_offset, end_offset});
  return end_offset - offset;
}

std::optional<BufferRange> StreamWindow::FindReadDestination(ReadId id) {
  const auto read = std::ranges::find(reads_, id, &Read::id);
  if (read == reads_.end()) return std::nullopt;
  return BufferRange{&GetFetchBuffer(), read->offset, read->end_offset - read->offset};
}

void StreamWindow::CompleteRead(ReadId id) {
  std::ranges::find(reads_, id, &Read::id)->is_complete = true;
  while (!reads_.empty() && reads_.front().is_complete) {
    fetched_offset_ = reads_.front().valid_end_offset;
    reads_.erase(reads_.begin());
  }
  if (published_fill_) published_fill_->filled_size.store(fetched_offset_);
}

void StreamWindow::CancelRead(ReadId id) {
  reads_.erase(std::ranges::find(reads_, id, &Read::id), reads_.end());
}

}  // namespace wavelength
