#include "controller/driver/api/playback_cookie.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/number_text.h"

// A cookie is "wavelength_stream_HASH=HASH.ID.PLAYBACK_INDEX[.PROBED_SIZE.probe]", where HASH
// identifies the URL.
namespace wavelength {
namespace {

constexpr std::string_view kNamePrefix = "wavelength_stream";
constexpr std::string_view kProbeMark = "probe";
// ffmpeg reads at most 4 KiB of cookies.
constexpr size_t kMaxCookieCount = 24;

std::string HashUrl(std::string_view target, const Signer& signer) {
  return FormatHexWord(signer.HashMessage("url", target));
}

// Each is a name and the fields of its value. Clients send the oldest first.
std::vector<std::vector<std::string>> ListCookies(const HttpRequest& request) {
  std::vector<std::string> texts;
  boost::split(texts, request.headers.Get("Cookie"), boost::is_any_of("; "));
  std::vector<std::vector<std::string>> cookies;
  for (const std::string& text : texts) {
    if (text.starts_with(kNamePrefix)) {
      boost::split(cookies.emplace_back(), text, boost::is_any_of("=."));
    }
  }
  return cookies;
}

}  // namespace

std::optional<PlaybackCookie> FindPlaybackCookie(const Signer& signer, const HttpRequest& request) {
  const auto hash_url = std::bind_front(HashUrl, std::string_view(request.target));
  std::optional<PlaybackCookie> newest;
  for (const std::vector<std::string>& fields : ListCookies(request)) {
    if (fields.size() < 4 || !signer.HasSigned(fields[1], hash_url)) continue;
    const std::optional<StreamId> id = VerifyStreamId(signer, fields[2]);
    const std::optional<uint32_t> playback_index = ParseNumber<uint32_t>(fields[3]);
    if (!id || !playback_index) continue;
    newest = {*id, *playback_index};
    if (fields.back() == kProbeMark) {
      newest->probed_size =
          Bytes(fields.size() > 4 ? ParseNumber<int64_t>(fields[4]).value_or(0) : 0);
    }
  }
  return newest;
}

void SetPlaybackCookie(const Signer& signer, const HttpRequest& request, PlaybackCookie cookie,
                       HttpResponse& response) {
  const std::string hash = HashUrl(request.target, signer);
  const auto cookies = ListCookies(request);
  const std::string name = fmt::format("{}_{}", kNamePrefix, hash);
  const bool is_new =
      std::ranges::none_of(cookies, [&](const auto& fields) { return fields.front() == name; });
  if (is_new && cookies.size() >= kMaxCookieCount) {
    response.headers.Add("Set-Cookie", cookies.front().front() + "=; Path=/; Max-Age=0");
  }
  std::string value =
      fmt::format("{}.{}.{}", hash, SignStreamId(signer, cookie.stream_id), cookie.playback_index);
  if (cookie.probed_size) value += fmt::format(".{}.{}", cookie.probed_size->count(), kProbeMark);
  response.headers.Add("Set-Cookie", fmt::format("{}={}; Path=/; HttpOnly", name, value));
}

}  // namespace wavelength
