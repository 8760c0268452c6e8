#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <mutex>

#include "catalog/title_registry.h"
#include "protocol/log.pb.h"

namespace wavelength {

// Converts log records to the JSON of the API, with names for node indices and title versions.
// Thread-safe; `titles` must outlive it.
class EventFormatter {
 public:
  explicit EventFormatter(const TitleRegistry& titles) : titles_(titles) {}

  // Learns the names of nodes.
  void HandleBatch(const pb::LogBatch& batch);

  boost::json::object DescribeEvent(const pb::LogBatch& batch, int record_index) const;
  boost::json::object DescribeReservation(const pb::Reservation& reservation) const;

 private:
  boost::json::object DescribeRecord(const pb::LogRecord& record) const;
  boost::json::object DescribeRequest(const pb::StreamRequest& request) const;
  std::string GetNodeName(uint32_t index) const;

  const TitleRegistry& titles_;
  mutable std::mutex mutex_;
  std::map<uint32_t, std::string> node_names_;
};

}  // namespace wavelength
