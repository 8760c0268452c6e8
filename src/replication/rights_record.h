#pragma once

#include "catalog/title_rights.h"
#include "protocol/title.pb.h"

// A pb::TitleRights has each field that a command has stated, also if that has lifted the
// restriction. `restore` takes only the absent fields from older records.
namespace wavelength {

TitleRights DecodeRights(const pb::TitleRights& message);
// `rights` after `change`. An unrestricted field is absent unless `change` states it.
pb::TitleRights EncodeRights(const TitleRights& rights, const RightsChange& change);
// Replaces the fields of `rights` that `later_rights` has.
void OverlayRights(pb::TitleRights& rights, const pb::TitleRights& later_rights);
bool HasRestriction(const pb::TitleRights& rights);
// As the options of `ingest`.
std::string FormatRights(const TitleRights& rights);

// Replaces the fields that `rights` has, and sets the record's format version.
void SetRights(pb::TitleRecord& record, const pb::TitleRights& rights);

// The lowest version that has every restriction of `record`, so that release 0.3.0 refuses a record
// if and only if it would ignore rights.
uint32_t ChooseRecordFormatVersion(const pb::TitleRecord& record);

}  // namespace wavelength
