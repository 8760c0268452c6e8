#pragma once

#include <libxml/tree.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// Reads XML with libxml2. The profiles and drafts of a format differ in their namespaces, so names
// are compared without those.
namespace wavelength {

using XmlDocument = std::unique_ptr<xmlDoc, void (*)(xmlDoc*)>;

// Loads no other file. Fails unless the root element is `root_name`. Errors name the line.
Result<XmlDocument> ParseXml(std::string_view contents, std::string_view root_name);

std::string_view ToView(const xmlChar* text);

// These two are trimmed, and empty if absent.
std::string GetAttribute(const xmlNode& element, std::string_view name);
std::string GetText(const xmlNode& element);

std::vector<const xmlNode*> ListChildren(const xmlNode& element, std::string_view name);

// Says that the attribute `name` "is not" `expectation`.
Error MakeAttributeError(const xmlNode& element, std::string_view name,
                         std::string_view expectation);

}  // namespace wavelength
