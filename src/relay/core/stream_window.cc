#include "relay/core/stream_window.h"

#include <algorithm>

namespace wavelength {
namespace {

Bytes GetLastSpliceOffset(const RelayPlan& plan) {
  return Bytes(plan.splice_map.splices().back().stream_offset());
}

}  // namespace

StreamWindow::~StreamWindow() {
  if (published_fill_) resources_.EraseCacheFill(id_);
}

void StreamWindow::Reset(Bytes offset) {
  CancelRead();
  own_buffer_.Reset(offset);
  sent_offset_ = fetched_offset_ = offset;
}

void StreamWindow::Seek(Bytes offset) {
  const bool is_drained = offset == fetched_offset_ && !has_pending_read();
  if (offset < sent_offset_ || offset > fetched_offset_ || is_drained) return Reset(offset);
  sent_offset_ = offset;
  own_buffer_.DiscardBefore(offset);
}

void StreamWindow::Truncate(Bytes offset) {
  if (offset < read_end_offset_) CancelRead();
  fetched_offset_ = std::clamp(offset, sent_offset_, fetched_offset_);
}

void StreamWindow::PublishAsCacheFill(const RelayPlan& plan) {
  published_fill_ = std::make_shared<CachedRendition>(resources_.allocator(), plan.title_version,
                                                      *plan.splice_map.Locate(0_B));
  published_fill_->buffer.Reserve(plan.end_offset);
  resources_.PublishCacheFill(id_, published_fill_);
}

void StreamWindow::ResolveCacheFill(const RelayPlan& plan) {
  source_fill_ = nullptr;
  if (plan.cache_fill_id == 0 || plan.clock_mode == pb::CLOCK_STOPPED) return;
  auto fill = resources_.FindCacheFill(plan.cache_fill_id);
  const Bytes splice_offset = GetLastSpliceOffset(plan);
  const SourcePosition source = *plan.splice_map.Locate(splice_offset);
  if (!fill || fill->title_version != plan.title_version ||
      fill->start.rendition != source.rendition || fill->start.offset > source.offset) {
    return;
  }
  source_fill_shift_ = source.offset - fill->start.offset - splice_offset;
  source_fill_ = std::move(fill);
}

Bytes StreamWindow::GetFetchEnd(const RelayPlan& plan) const {
  return source_fill_ ? GetLastSpliceOffset(plan) : plan.end_offset;
}

Bytes StreamWindow::GetAvailableEnd(const RelayPlan& plan) const {
  if (!source_fill_ || fetched_offset_ < GetLastSpliceOffset(plan)) return fetched_offset_;
  return std::max(fetched_offset_, source_fill_->filled_size.load() - source_fill_shift_);
}

std::optional<MediaWrite> StreamWindow::GetNextWrite(const RelayPlan& plan,
                                                     Bytes end_offset) const {
  end_offset =
      std::min({end_offset, GetAvailableEnd(plan), plan.splice_map.FindNextSplice(sent_offset_)});
  if (end_offset <= sent_offset_) return std::nullopt;
  const SourcePosition source = *plan.splice_map.Locate(sent_offset_);
  if (sent_offset_ < fetched_offset_) {
    const Bytes size = std::min(end_offset, fetched_offset_) - sent_offset_;
    return MediaWrite{{&own_buffer_, sent_offset_, size}, source};
  }
  return MediaWrite{
      {&source_fill_->buffer, sent_offset_ + source_fill_shift_, end_offset - sent_offset_},
      source};
}

Bytes StreamWindow::BeginRead(ReadId id, Bytes end_offset) {
  read_end_offset_ = GetFetchBuffer().Extend(end_offset);
  if (read_end_offset_ > fetched_offset_) read_id_ = id;
  return read_end_offset_ - fetched_offset_;
}

std::optional<BufferRange> StreamWindow::FindReadDestination(ReadId id) {
  if (read_id_ != id) return std::nullopt;
  return BufferRange{&GetFetchBuffer(), fetched_offset_, read_end_offset_ - fetched_offset_};
}

void StreamWindow::CompleteRead() {
  read_id_.reset();
  fetched_offset_ = read_end_offset_;
  if (published_fill_) published_fill_->filled_size.store(fetched_offset_);
}

}  // namespace wavelength
