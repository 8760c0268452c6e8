#pragma once

#include "catalog/title_rights.h"
#include "protocol/title.pb.h"

namespace wavelength {

TitleRights DecodeRights(const pb::TitleRights& message);
pb::TitleRights EncodeRights(const TitleRights& rights);
bool HasRestriction(const pb::TitleRights& rights);

// Also sets the record's format version.
void SetRights(pb::TitleRecord& record, const pb::TitleRights& rights);

// The lowest version that has every restriction of `record`, so that release 0.3.0 refuses a record
// if and only if it would ignore rights.
uint32_t ChooseRecordFormatVersion(const pb::TitleRecord& record);

}  // namespace wavelength
