#include "controller/driver/status/status_files.h"

#include <xxhash.h>

#include "base/file.h"
#include "base/number_text.h"
#include "controller/driver/status/resource_history.h"

namespace wavelength {
namespace {

constexpr char kSummaryName[] = "refusals";
constexpr int64_t kPageFileCount = kHistoryDuration / kSampleInterval;

std::string FormatPageName(int64_t index) { return fmt::format("history-{}", index); }

std::string FormatHeader(std::string_view payload) {
  return fmt::format("wavelength-status 1 {}\n",
                     FormatHexWord(XXH3_64bits(payload.data(), payload.size())));
}

void SaveMessage(const std::filesystem::path& path, const google::protobuf::MessageLite& message) {
  const std::string payload = message.SerializeAsString();
  std::ignore = CreateDirectories(path.parent_path());
  std::ignore = WriteFileAtomically(path, FormatHeader(payload) + payload, {.sync = false});
}

template <typename Message>
std::optional<Message> LoadMessage(const std::filesystem::path& path) {
  if (std::error_code ignored; !is_regular_file(path, ignored)) return std::nullopt;
  const Result<std::string> contents = ReadFile(path);
  if (!contents) return std::nullopt;
  const std::string payload = contents->substr(contents->find('\n') + 1);
  Message message;
  if (!contents->starts_with(FormatHeader(payload)) || !message.ParseFromString(payload))
    return std::nullopt;
  return message;
}

}  // namespace

void StatusFiles::SavePage(const pb::HistoryPage& page) const {
  if (page.series().empty()) return;
  SaveMessage(
      directory_ / FormatPageName(page.end_time_s() * 1s / kSampleInterval % kPageFileCount), page);
}

std::vector<pb::HistoryPage> StatusFiles::LoadPages(Duration unix_time) const {
  std::vector<pb::HistoryPage> pages;
  for (int64_t index = 0; index < kPageFileCount; ++index) {
    auto page = LoadMessage<pb::HistoryPage>(directory_ / FormatPageName(index));
    if (!page) continue;
    const Duration age = unix_time - page->end_time_s() * 1s;
    // A sample's time is rounded, so it can be slightly ahead.
    if (age >= -kSampleInterval && age < kHistoryDuration) pages.push_back(std::move(*page));
  }
  return pages;
}

void StatusFiles::SaveSummary(const pb::LogSummary& summary) const {
  if (summary.last_sequence() != 0) SaveMessage(directory_ / kSummaryName, summary);
}

std::optional<pb::LogSummary> StatusFiles::LoadSummary() const {
  return LoadMessage<pb::LogSummary>(directory_ / kSummaryName);
}

}  // namespace wavelength
