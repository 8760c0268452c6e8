#include "catalog/unicode_forms.h"

#include <unicode/normalizer2.h>

#include <algorithm>

#include "base/check.h"

namespace wavelength {
namespace {

template <const icu::Normalizer2* (*GetNormalizer)(UErrorCode&)>
std::string NormalizeText(std::string_view text) {
  if (IsAscii(text)) return std::string(text);
  UErrorCode error = U_ZERO_ERROR;
  // Static, because ThreadSanitizer cannot see the lock around ICU's own initialization.
  static const icu::Normalizer2* const kNormalizer = GetNormalizer(error);
  WL_CHECK(kNormalizer != nullptr);
  std::string result;
  icu::StringByteSink<std::string> sink(&result);
  kNormalizer->normalizeUTF8(0, text, sink, nullptr, error);
  return result;
}

}  // namespace

std::string NormalizeToNfc(std::string_view text) {
  return NormalizeText<icu::Normalizer2::getNFCInstance>(text);
}

std::string NormalizeToNfd(std::string_view text) {
  return NormalizeText<icu::Normalizer2::getNFDInstance>(text);
}

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

}  // namespace wavelength
