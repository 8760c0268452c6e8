#include "base/valid_name.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>

namespace wavelength {

bool IsValidName(std::string_view name) {
  constexpr size_t kMaxNameLength = 63;
  return name.size() <= kMaxNameLength && !name.starts_with('-') &&
         boost::all(name, boost::is_alnum() || boost::is_any_of("-_"));
}

}  // namespace wavelength
