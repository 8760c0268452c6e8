#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"

namespace wavelength {
namespace {

struct ContentType {
  std::string_view extension;
  const char* name;
};

constexpr auto kContentTypes = std::to_array<ContentType>({
    {".css", "text/css; charset=utf-8"},
    {".html", "text/html; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"},
    {".svg", "image/svg+xml"},
});

// Pages fetch media from relays, and play it through blob: URLs or by native HLS.
constexpr const char* kSecurityPolicy =
    "default-src 'self' blob: data:; script-src 'self' blob:; style-src 'self' 'unsafe-inline'; "
    "connect-src *; media-src * blob:; frame-ancestors 'none'";

// Relative to the executable, both in a build directory and in an installation.
std::filesystem::path GetWebDirectory() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error).parent_path().parent_path() /
         "share/wavelength/web";
}

HttpResponse ServeFile(const std::string& name) {
  const bool is_file_name = name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
  for (const ContentType& type : kContentTypes) {
    if (!is_file_name || !name.ends_with(type.extension)) continue;
    Result<FileBody> file = FileBody::Open(GetWebDirectory() / name);
    if (!file) break;
    HttpResponse response = MakeFileResponse(type.name, std::move(*file));
    response.headers.Add("Content-Security-Policy", kSecurityPolicy);
    response.headers.Add("X-Content-Type-Options", "nosniff");
    response.headers.Add("Cache-Control", "max-age=60");
    return response;
  }
  return MakeErrorResponse(MakeError(ErrorCode::kNotFound, "there is no file {}", QuoteText(name)));
}

}  // namespace

void AddPageRoutes(HttpRouter& router) {
  router.AddRoute("GET", "/", MakeSyncHandler([](auto&) { return ServeFile("index.html"); }));
  router.AddRoute("GET", "/console",
                  MakeSyncHandler([](auto&) { return ServeFile("console.html"); }));
  router.AddRoute("GET", "/static/{name}", MakeSyncHandler([](ServerRequest& request) {
                    return ServeFile(request.path_parameters[0]);
                  }));
}

}  // namespace wavelength
