#pragma once

#include <span>
#include <string_view>

#include "base/table_reader.h"
#include "catalog/title_rights.h"

namespace wavelength {

// The manifest's columns available_from, available_until and territories.
std::span<const TableColumn> GetRightsColumns();

// Parses `text` into the field of `change` that the name of one of those columns selects.
Status ParseRightsField(std::string_view column, std::string_view text, RightsChange& change);
// An empty cell keeps the title's value.
Result<RightsChange> ParseRightsCells(const TableRow& row);

// Adds the command's options to the change of one title. Refuses a field in which they differ.
Status AddRightsOptions(const RightsChange& options, RightsChange& change);

// Whether a manifest column of this name may restrict when, where or to whom a title is shown.
// Letter case and punctuation do not matter.
bool ResemblesRightsColumn(std::string_view name);

}  // namespace wavelength
