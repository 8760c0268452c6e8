#pragma once

#include <string>

#include "node/driver/controller_link.h"

namespace wavelength {

// Tells a controller link, which must outlive it, a few times a second that a peer is sending.
class PeerActivityReporter {
 public:
  PeerActivityReporter(ControllerLink& link, std::string peer)
      : link_(link), peer_(std::move(peer)) {}

  void ReportActivity(Instant now) {
    if (now - report_time_ < 200ms) return;
    report_time_ = now;
    link_.RecordPeerActivity(peer_, now);
  }

 private:
  ControllerLink& link_;
  std::string peer_;
  Instant report_time_{};
};

}  // namespace wavelength
