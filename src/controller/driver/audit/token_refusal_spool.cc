#include "controller/driver/audit/token_refusal_spool.h"

#include <fcntl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <map>
#include <sstream>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-token-refusals 1\n";

std::string EncodeRefusal(const pb::TokenRefusalRecord& refusal) {
  std::ostringstream output;
  google::protobuf::util::SerializeDelimitedToOstream(refusal, &output);
  return output.str();
}

}  // namespace

std::vector<pb::TokenRefusalRecord> TokenRefusalSpool::ReadRefusals() const {
  const Result<std::string> contents = ReadFile(path_);
  if (!contents || !contents->starts_with(kSignature)) return {};
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(contents->data()),
                                               static_cast<int>(contents->size()));
  input.Skip(kSignature.size());
  std::vector<pb::TokenRefusalRecord> refusals;
  std::map<std::string, pb::TokenRefusalRecord> sums_by_token;
  for (pb::TokenRefusalRecord refusal;
       google::protobuf::util::ParseDelimitedFromCodedStream(&refusal, &input, nullptr) &&
       refusal.count() > 0;
       refusal.Clear()) {
    if (!refusal.reason().empty()) {
      refusals.push_back(refusal);
    } else if (auto [sum, is_new] = sums_by_token.emplace(refusal.token(), refusal); !is_new) {
      sum->second.set_count(sum->second.count() + refusal.count());
    }
  }
  for (const auto& [token, sum] : sums_by_token) refusals.push_back(sum);
  return refusals;
}

void TokenRefusalSpool::ReplaceRefusals(const std::vector<pb::TokenRefusalRecord>& refusals) {
  is_empty_ = refusals.empty();
  file_.reset();
  if (is_empty_) {
    std::ignore = RemoveRecursively(path_);
    return;
  }
  std::string contents(kSignature);
  for (const pb::TokenRefusalRecord& refusal : refusals) contents += EncodeRefusal(refusal);
  std::ignore = WriteFileAtomically(path_, contents, {.sync = false});
  if (auto file = OpenFile(path_, O_WRONLY | O_APPEND)) file_ = *std::move(file);
}

void TokenRefusalSpool::AppendRefusal(const pb::TokenRefusalRecord& refusal) {
  if (is_empty_) return ReplaceRefusals({refusal});
  std::ignore = WriteAll(file_.get(), EncodeRefusal(refusal));
}

}  // namespace wavelength
