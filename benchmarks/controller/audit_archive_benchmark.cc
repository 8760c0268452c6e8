// Archives a log that `wavelength save-log` has written, and prints the bytes for each play and the
// CPU time of queries, before and after the compaction.
// Usage: audit_archive_benchmark LOG_FILE
#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <ctime>

#include "base/file.h"
#include "controller/driver/audit/event_query.h"

namespace wavelength {
namespace {

constexpr size_t kLookupCount = 200;

struct LogSample {
  int64_t play_count = 0;
  std::vector<StreamId> stream_ids;
  std::vector<std::string> viewers;
};

LogSample ArchiveLog(const char* path, AuditArchive& archive) {
  const FileDescriptor file = OpenFile(path, O_RDONLY).value();
  google::protobuf::io::FileInputStream input(file.get());
  LogSample sample;
  for (pb::LogBatch batch;
       google::protobuf::util::ParseDelimitedFromZeroCopyStream(&batch, &input, nullptr);
       batch.Clear()) {
    archive.Append(batch).value();
    for (const pb::LogRecord& record : batch.records()) {
      if (!record.has_stream() || record.is_snapshot() || record.stream().cause() != pb::CAUSE_PLAY)
        continue;
      if (++sample.play_count % 100 != 0) continue;
      sample.stream_ids.push_back(record.stream().stream_id());
      sample.viewers.push_back(record.stream().viewer());
    }
  }
  return sample;
}

void PrintCpuTime(std::string_view name, size_t call_count, const auto& function) {
  const std::clock_t start_time = std::clock();
  size_t result_count = 0;
  for (size_t index = 0; index < call_count; ++index) result_count += function(index);
  fmt::print("  {:<28}{:>10.3f} ms, {} results\n", name,
             1e3 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC /
                 static_cast<double>(call_count),
             result_count);
}

void MeasureArchive(const AuditArchive& archive, const std::filesystem::path& directory,
                    const LogSample& sample, uint64_t end_sequence) {
  std::map<std::string, double> sizes;
  for (const auto& path : ListDirectory(directory).value()) {
    sizes[path.extension()] += static_cast<double>(std::filesystem::file_size(path));
  }
  for (const auto& [extension, size] : sizes) {
    fmt::print("  {:<28}{:>10.1f} bytes for each play\n", extension,
               size / static_cast<double>(sample.play_count));
  }
  const TitleRegistry titles;
  const EventFormatter formatter(titles);
  const auto count_events = [&](const EventQuery& query) {
    return FindEvents(archive, formatter, query).value().size();
  };
  const auto spread_index = [&](size_t index) { return index * 7919 % sample.stream_ids.size(); };
  PrintCpuTime("A stream's events", kLookupCount, [&](size_t index) {
    return count_events({.stream_id = sample.stream_ids[spread_index(index)]});
  });
  PrintCpuTime("A viewer's events", kLookupCount, [&](size_t index) {
    return count_events({.viewer = sample.viewers[spread_index(index)]});
  });
  PrintCpuTime("A page of 1,000 events", 10, [&](size_t index) {
    return count_events({.after = EventPosition{end_sequence * (index + 1) / 10}, .limit = 1000});
  });
  PrintCpuTime("Every batch, serialized", 1, [&](size_t /*index*/) {
    size_t size = 0;
    const auto add_size = [&](const pb::LogBatch& batch) {
      size += batch.SerializeAsString().size();
      return true;
    };
    archive.VisitBatches({}, add_size).value();
    return size;
  });
}

void RunBenchmark(const char* log_path) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  AuditArchive archive(directory.path(), {});
  const LogSample sample = ArchiveLog(log_path, archive);
  // A restart seals nothing, so the last segment is sealed here.
  const std::filesystem::path last_path = ListDirectory(directory.path()).value().back();
  const auto last_segment = AuditSegment::Open(last_path).value();
  if (!last_segment->is_sealed()) last_segment->Seal().value();
  const uint64_t end_sequence = last_segment->summary().end_sequence;

  AuditArchive sealed_archive(directory.path(), {});
  fmt::print("Plain, with {} plays\n", sample.play_count);
  MeasureArchive(sealed_archive, directory.path(), sample, end_sequence);
  fmt::print("Compact\n");
  PrintCpuTime("Compaction", 1, [&](size_t /*index*/) {
    size_t count = 0;
    for (; const auto segment = sealed_archive.SelectSegmentToCompact({}); ++count) {
      sealed_archive.FinishCompaction(*segment, segment->BuildCompactFile()).value();
    }
    return count;
  });
  MeasureArchive(sealed_archive, directory.path(), sample, end_sequence);
}

}  // namespace
}  // namespace wavelength

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "Usage: audit_archive_benchmark LOG_FILE\n");
    return 2;
  }
  wavelength::RunBenchmark(arguments[1]);
}
