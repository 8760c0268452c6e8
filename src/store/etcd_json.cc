#include "store/etcd_json.h"

#include <openssl/evp.h>

#include "base/number_text.h"

namespace wavelength::etcd_json {
namespace {

const boost::json::value& GetField(const boost::json::object& message, std::string_view field) {
  static const boost::json::value kAbsent;
  const boost::json::value* value = message.if_contains(field);
  return value != nullptr ? *value : kAbsent;
}

}  // namespace

std::string EncodeBytes(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string_view GetString(const boost::json::object& message, std::string_view field) {
  const boost::json::string* text = GetField(message, field).if_string();
  return text != nullptr ? std::string_view(*text) : std::string_view();
}

uint64_t GetInteger(const boost::json::object& message, std::string_view field) {
  return ParseNumber<uint64_t>(GetString(message, field)).value_or(0);
}

bool GetBool(const boost::json::object& message, std::string_view field) {
  return GetField(message, field) == true;
}

const boost::json::object& GetMessage(const boost::json::object& message, std::string_view field) {
  return ToMessage(GetField(message, field));
}

const boost::json::array& GetList(const boost::json::object& message, std::string_view field) {
  static const boost::json::array kEmpty;
  const boost::json::array* list = GetField(message, field).if_array();
  return list != nullptr ? *list : kEmpty;
}

const boost::json::object& ToMessage(const boost::json::value& element) {
  static const boost::json::object kEmpty;
  return element.is_object() ? element.get_object() : kEmpty;
}

bool IsLeaderStatus(const boost::json::object& status) {
  return GetInteger(GetMessage(status, "header"), "member_id") == GetInteger(status, "leader");
}

}  // namespace wavelength::etcd_json
