#include "ingest/rights_columns.h"

#include <boost/algorithm/string.hpp>
#include <regex>

#include "base/table_reader.h"

namespace wavelength {
namespace {

// std::regex recurses for each character.
constexpr size_t kMaxMatchedLength = 256;

}  // namespace

bool ResemblesRightsColumn(std::string_view name) {
  // These occur anywhere in the name. The last line is French, German, Italian and Spanish.
  static const std::regex kStem(
      "avail|embargo|terr?itor|licen[cs]|rights|geo(?!rg|met)|expir|window|blackout|entitle|"
      "restrict|sunrise|sunset|unpublish|takedown|visib|allowed|blocked|countries|regions|markets|"
      "until|"
      "disponib|droits|lizenz|rechte|verf.?gbar|diritti|derechos");
  // These are the whole name: a bound of a period, a state of publication, or an area.
  static const std::regex kWholeName(
      "(valid|active|live|online|offline|show|play|display|release|publication|publish(ed|ing)?|"
      "vod|not)?(from|to|till|starts?|begins?|ends?|before|after)(at|on)?(date|time|utc)*|"
      "(publish(ed|ing)?|publication|release|golive|live|online|offline|remov(e|al))"
      "(at|on|date|time|utc)+|"
      "date(from|to|start|end)|publish(ed)?|public|private|hidden|draft|"
      "(country|region|market)(codes?|list)?");
  std::string text = NormalizeColumnName(name.substr(0, kMaxMatchedLength));
  boost::erase_all(text, "copyright");  // A credit line, and no restriction.
  return std::regex_search(text, kStem) || std::regex_match(text, kWholeName);
}

}  // namespace wavelength
