#include "replication/rights_record.h"

#include "replication/title_record.h"

namespace wavelength {

TitleRights DecodeRights(const pb::TitleRights& message) {
  TitleRights rights{.territories = {message.territories().begin(), message.territories().end()}};
  if (message.has_available_from_us()) rights.available_from = message.available_from_us() * 1us;
  if (message.has_available_until_us()) rights.available_until = message.available_until_us() * 1us;
  return rights;
}

pb::TitleRights EncodeRights(const TitleRights& rights) {
  pb::TitleRights message;
  if (rights.available_from) message.set_available_from_us(*rights.available_from / 1us);
  if (rights.available_until) message.set_available_until_us(*rights.available_until / 1us);
  message.mutable_territories()->Assign(rights.territories.begin(), rights.territories.end());
  return message;
}

bool HasRestriction(const pb::TitleRights& rights) { return DecodeRights(rights) != TitleRights(); }

void SetRights(pb::TitleRecord& record, const pb::TitleRights& rights) {
  *record.mutable_rights() = rights;
  record.set_format_version(ChooseRecordFormatVersion(record));
}

uint32_t ChooseRecordFormatVersion(const pb::TitleRecord& record) {
  constexpr uint32_t kVersionWithoutRights = 2;
  return HasRestriction(record.rights()) ? kTitleRecordFormatVersion : kVersionWithoutRights;
}

}  // namespace wavelength
