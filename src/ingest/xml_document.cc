#include "ingest/xml_document.h"

#include <libxml/parser.h>

#include <boost/algorithm/string/trim.hpp>

#include "base/quoted_text.h"

namespace wavelength {

Result<XmlDocument> ParseXml(std::string_view contents, std::string_view root_name) {
  [[maybe_unused]] static const bool kIsInitialized = (xmlInitParser(), true);
  // XML permits no white space before its declaration, but editors leave it.
  contents.remove_prefix(std::min(contents.find_first_not_of(" \t\r\n"), contents.size()));
  const std::unique_ptr<xmlParserCtxt, decltype(&xmlFreeParserCtxt)> parser(xmlNewParserCtxt(),
                                                                            xmlFreeParserCtxt);
  XmlDocument document(
      xmlCtxtReadMemory(
          parser.get(), contents.data(), static_cast<int>(contents.size()), nullptr, nullptr,
          XML_PARSE_NONET | XML_PARSE_NOERROR | XML_PARSE_NOWARNING | XML_PARSE_BIG_LINES),
      xmlFreeDoc);
  if (!document) {
    const xmlError* error = xmlCtxtGetLastError(parser.get());
    if (error == nullptr || error->message == nullptr) return MakeInvalidArgument("it is not XML");
    const std::string_view message = error->message;
    return MakeInvalidArgument("line {} is not valid XML: {}", error->line,
                               QuoteText(message.substr(0, message.find('\n'))));
  }
  const std::string_view name = ToView(xmlDocGetRootElement(document.get())->name);
  if (name != root_name)
    return MakeInvalidArgument("its root element is {}, not \"{}\"", QuoteText(name), root_name);
  return document;
}

std::string_view ToView(const xmlChar* text) {
  return text != nullptr ? reinterpret_cast<const char*>(text) : "";
}

std::string GetAttribute(const xmlNode& element, std::string_view name) {
  for (const xmlAttr* attribute = element.properties; attribute; attribute = attribute->next) {
    if (ToView(attribute->name) == name && attribute->children != nullptr)
      return boost::trim_copy(std::string(ToView(attribute->children->content)));
  }
  return "";
}

std::string GetText(const xmlNode& element) {
  if (element.children == nullptr) return "";
  return boost::trim_copy(std::string(ToView(element.children->content)));
}

std::vector<const xmlNode*> ListChildren(const xmlNode& element, std::string_view name) {
  std::vector<const xmlNode*> children;
  for (const xmlNode* child = element.children; child; child = child->next) {
    if (child->type == XML_ELEMENT_NODE && ToView(child->name) == name) children.push_back(child);
  }
  return children;
}

Error MakeAttributeError(const xmlNode& element, std::string_view name,
                         std::string_view expectation) {
  return MakeInvalidArgument("line {}: {}={} is not {}", xmlGetLineNo(&element), name,
                             QuoteText(GetAttribute(element, name)), expectation);
}

}  // namespace wavelength
