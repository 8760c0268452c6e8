#include "relay/core/viewer_sender.h"

#include <algorithm>

namespace wavelength {

// When the due bytes have not all been fetched, one write after their read replaces two partial
// ones. The write is delayed for one step at most.
void ViewerSender::HandleStep(RelayStream& stream, Instant now) {
  // A client takes a long wait behind more urgent writes for a failure of the relay.
  if (stream.queue_state().write_deadline && stream.send_pacer().IsKeepaliveDue(now)) {
    WriteNextRange(stream, /*max_size=*/1_B, now);
  }
  bool& is_delayed = stream.queue_state().is_write_delayed;
  const bool is_incomplete =
      stream.window().GetAvailableEnd(stream.plan()) < stream.GetSendTarget();
  if (!is_incomplete || is_delayed || stream.send_pacer().HasShortGuardTime()) {
    EnqueueStream(stream, now);
  }
  is_delayed = is_incomplete;
  stream.queue_state().needs_extra_step = is_incomplete || IsLinkBusy(now);
}

void ViewerSender::HandleFetched(RelayStream& stream, Instant now) {
  bool& is_delayed = stream.queue_state().is_write_delayed;
  if (!is_delayed) return;
  EnqueueStream(stream, now);
  is_delayed = stream.window().GetAvailableEnd(stream.plan()) < stream.GetSendTarget();
  stream.queue_state().needs_extra_step = is_delayed || IsLinkBusy(now);
}

void ViewerSender::EnqueueStream(RelayStream& stream, Instant now) {
  const Bytes offset = stream.window().sent_offset();
  if (offset >= stream.GetSendTarget()) return;
  queue_.Push(stream, stream.GetDeadline(offset, now));
}

Instant ViewerSender::Flush(Instant now) {
  LinkPacer& pacer = resources_.egress_pacer();
  while (!queue_.empty()) {
    has_backlog_ = !pacer.TryBeginTransfer(now);
    if (has_backlog_) return pacer.GetResumeTime();
    const bool is_late = queue_.GetEarliestDeadline() < now;
    RelayStream* stream = queue_.Pop();
    if (!stream) continue;
    counters_.late_write_count += is_late;
    // A write that outlasts the pacer's burst would wait in the link's queue, which has no order.
    const Bytes burst_size =
        resources_.batch_clock().GetTiming()
            ? std::max(pacer.GetRate() * pacer.max_burst(), resources_.allocator().block_size())
            : resources_.max_write_size();
    WriteNextRange(*stream, std::min(resources_.max_write_size(), burst_size), now);
  }
  return Instant::max();
}

bool ViewerSender::IsLinkBusy(Instant now) const {
  return has_backlog_ || !resources_.egress_pacer().IsReady(now);
}

void ViewerSender::WriteNextRange(RelayStream& stream, Bytes max_size, Instant now) {
  if (!stream.viewer().is_connected()) return;
  StreamWindow& window = stream.window();
  const Bytes end_offset =
      std::min(stream.send_pacer().WithholdKeepalives(stream.GetSendTarget(), now),
               window.sent_offset() + max_size);
  const auto lock = window.LockNextBytes();
  std::optional<MediaWrite> write = window.GetNextWrite(stream.plan(), end_offset);
  if (!write) return;
  write->is_last = window.sent_offset() + write->range.size >= stream.GetResponseEnd();
  stream.viewer().RecordWrite(now);
  const Bytes size = effects_.WriteToViewer(stream.viewer().id(), *write);
  window.Seek(window.sent_offset() + size);
  resources_.egress_pacer().ConsumeBytes(size, now);
  counters_.sent_byte_count += size.count();
  ++counters_.write_count;
  // The write waits no longer. An extra step would double the writes of a busy link.
  if (window.sent_offset() >= stream.GetSendTarget()) stream.queue_state().needs_extra_step = false;
  if (size == write->range.size) EnqueueStream(stream, now);
}

}  // namespace wavelength
