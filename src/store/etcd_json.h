#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <string>
#include <string_view>

// The JSON mapping of etcd's protobuf messages: bytes are base64, 64-bit integers are strings, and
// a field with its default value is absent. Each getter returns that default for an absent field.
namespace wavelength::etcd_json {

std::string EncodeBytes(std::string_view bytes);

std::string_view GetString(const boost::json::object& message, std::string_view field);
uint64_t GetInteger(const boost::json::object& message, std::string_view field);
bool GetBool(const boost::json::object& message, std::string_view field);
const boost::json::object& GetMessage(const boost::json::object& message, std::string_view field);
const boost::json::array& GetList(const boost::json::object& message, std::string_view field);

// For an element of a list of messages.
const boost::json::object& ToMessage(const boost::json::value& element);

// Whether the reply to maintenance/status comes from the leader.
bool IsLeaderStatus(const boost::json::object& status);

}  // namespace wavelength::etcd_json
