// Stored formats. Where a checksum would reject nearly every mutation, the input is the content
// that it covers, and the target adds a correct checksum.

#include <fcntl.h>

#include "catalog/catalog_format.h"
#include "catalog/checksum.h"
#include "catalog/title_generator.h"
#include "controller/driver/audit/audit_segment.h"
#include "controller/driver/audit/compact/batch_codec.h"
#include "controller/driver/audit/event_formatter.h"
#include "media/media_source.h"
#include "protocol/json_text.h"
#include "replication/store_backup.h"
#include "smoothing/ladder_validation.h"
#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

constexpr size_t kCatalogChecksumWordIndex = 2;
constexpr size_t kCatalogIndexSizeWordIndex = 3;
constexpr size_t kCatalogHeaderWordCount = 4;

std::vector<uint64_t> CopyToWords(std::string_view input) {
  std::vector<uint64_t> words(input.size() / sizeof(uint64_t));
  input.copy(reinterpret_cast<char*>(words.data()), words.size() * sizeof(uint64_t));
  return words;
}

// Returns encode_title(title) for a generated title and for a copy of a trace.
SeedInputs EncodeShortTitles(auto encode_title) {
  const GeneratedCatalogSpec generated{.min_duration = 8s, .max_duration = 8s, .ladder = {1, 0.5}};
  GeneratedCatalogSpec traced = generated;
  traced.traces = {{{0s, 1s, 2s, 3s}, {900, 300, 700, 100}, {0, 2}, 4s}};
  SeedInputs seeds;
  for (const GeneratedCatalogSpec& spec : {generated, traced}) {
    const TitleGenerator generator(spec);
    seeds.emplace_back(ViewAsBytes(encode_title(generator.GenerateTitle(0).value())));
  }
  return seeds;
}

void ReadSyntheticMedia(const Title& title) {
  for (const int rendition : {0, title.rendition_count() - 1}) {
    const auto source = MakeSyntheticSource(title.recipe(), title.version(), rendition);
    std::array<std::byte, 8> block{};
    source->Read(source->size() / 2, block).value();
  }
}

bool FuzzCatalogFile(std::string_view input) {
  std::vector<uint64_t> words = CopyToWords(input);
  if (words.size() >= kCatalogHeaderWordCount) {
    const WordSpan body = WordSpan(words).subspan(kCatalogHeaderWordCount);
    words[kCatalogChecksumWordIndex] =
        ComputeWordChecksum(body.first(std::min(body.size(), words[kCatalogIndexSizeWordIndex])));
  }
  const Result<TitleList> titles = DecodeCatalog(words, nullptr);
  if (!titles) return false;
  for (const auto& title : *titles) {
    if (title->is_synthetic()) ReadSyntheticMedia(*title);
  }
  return true;
}

SeedInputs MakeCatalogFileSeeds() {
  return EncodeShortTitles(
      [](const PrecomputedTitle& title) { return EncodeCatalog({&title, 1}); });
}

const FuzzRegistration kCatalogFile("catalog_file", {FuzzCatalogFile, MakeCatalogFileSeeds});

// Lookups must stay in bounds, and a ladder that passes its validation has no negative offset.
bool FuzzCatalogLadder(std::string_view input) {
  const std::vector<uint64_t> words = CopyToWords(input);
  const Result<std::vector<Rendition>> ladder = DecodeLadder(words);
  if (!ladder) return false;
  const bool is_valid = ValidateLadderValues(*ladder).has_value();
  for (const Rendition& rendition : *ladder) {
    const KeyframeTable& keyframes = rendition.keyframes();
    const Duration time = rendition.duration() / 2;
    WL_CHECK(rendition.mean_rate() >= Rate());
    WL_CHECK(keyframes.FindAtOrBeforeTime(time) < keyframes.size());
    WL_CHECK(keyframes.FindAtOrAfterOffset(rendition.size() / 2) <= keyframes.size());
    for (const StoredSchedule& schedule : rendition.schedules()) {
      WL_CHECK(schedule.FindPointAfter(time) <= schedule.point_count());
      if (is_valid) WL_CHECK(schedule.EvaluateOffset(time) >= 0_B);
    }
  }
  return true;
}

SeedInputs MakeCatalogLadderSeeds() {
  return EncodeShortTitles([](const PrecomputedTitle& title) { return title.ladder_words; });
}

const FuzzRegistration kCatalogLadder("catalog_ladder",
                                      {FuzzCatalogLadder, MakeCatalogLadderSeeds});

bool FuzzBackup(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  pb::StoreBackup backup;
  if (!backup.ParseFromString(std::string(input))) return DecodeBackupFile(input).has_value();
  if (!DecodeBackupFile(EncodeBackupFile(backup))) return false;
  for (const pb::VersionRecord& title : backup.titles()) {
    for (const pb::TitleFile& file : title.manifest().files()) {
      WL_CHECK(file.name().find('/') == std::string::npos && file.name() != "..");
    }
  }
  return true;
}

SeedInputs MakeBackupSeeds() {
  pb::StoreBackup backup;
  pb::TitleManifest& manifest = *backup.add_titles()->mutable_manifest();
  manifest.set_format_version(1);
  manifest.set_title_id("film");
  manifest.set_version(7);
  manifest.add_files()->set_name("rendition-0.ts");
  return {backup.SerializeAsString(), EncodeBackupFile(backup)};
}

const FuzzRegistration kBackup("backup", {FuzzBackup, MakeBackupSeeds});

pb::LogBatch MakeAuditBatch() {
  pb::LogBatch batch;
  batch.set_sequence(1);
  batch.set_unix_time_us(1'000'000);
  pb::StreamRecord& record = *batch.add_records()->mutable_stream();
  record.set_stream_id(7);
  record.set_viewer("viewer");
  record.set_cause(pb::CAUSE_SEEK);
  record.mutable_reservation()->add_splices()->set_frame_index(60);
  return batch;
}

// Opens a segment and formats its events as the API does. Removes its files.
Status ReadAuditSegment(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const auto segment, AuditSegment::Open(path));
  const FileDescriptor file = OpenFile(path, O_RDONLY).value();
  const auto entries = segment->FindEntries(kEveryBatchKey);
  segment->RemoveFiles();
  if (!entries) return entries.error();
  WL_CHECK(segment->summary().GetTotalSize() > 0_B);
  const TitleRegistry titles;
  EventFormatter formatter(titles);
  for (const AuditSegment::IndexEntry& entry : *entries) {
    Bytes offset(entry.offset);
    WL_ASSIGN_OR_RETURN(const pb::LogBatch batch, AuditSegment::ReadBatch(file, offset));
    formatter.HandleBatch(batch);
    for (int index = 0; index < batch.records_size(); ++index) {
      if (GetEventSubject(batch.records(index)).type.empty()) continue;
      ParseJson(FormatJson(formatter.DescribeEvent(batch, index))).value();
    }
  }
  return {};
}

// `input` is one batch, or else a whole data file.
bool FuzzAuditData(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  pb::LogBatch batch;
  const std::filesystem::path path =
      batch.ParseFromString(std::string(input))
          ? AuditSegment::Create(GetScratchDirectory(), batch).value()->data_path()
          : WriteScratchFile("input.log", input);
  return ReadAuditSegment(path).has_value();
}

std::string ReadSealedSegmentFile(std::string_view extension) {
  const auto segment = AuditSegment::Create(GetScratchDirectory(), MakeAuditBatch()).value();
  segment->Seal().value();
  std::string contents =
      ReadFile(std::filesystem::path(segment->data_path()).replace_extension(extension)).value();
  segment->RemoveFiles();
  return contents;
}

SeedInputs MakeAuditDataSeeds() {
  return {MakeAuditBatch().SerializeAsString(), ReadSealedSegmentFile(".log")};
}

const FuzzRegistration kAuditData("audit_data", {FuzzAuditData, MakeAuditDataSeeds});

bool FuzzAuditIndex(std::string_view input) {
  const std::filesystem::path path =
      AuditSegment::Create(GetScratchDirectory(), MakeAuditBatch()).value()->data_path();
  WriteScratchFile(path.stem().string() + ".index", input);
  return ReadAuditSegment(path).has_value();
}

SeedInputs MakeAuditIndexSeeds() { return {ReadSealedSegmentFile(".index")}; }

const FuzzRegistration kAuditIndex("audit_index", {FuzzAuditIndex, MakeAuditIndexSeeds});

// `input` is a batch to compact, or else a model followed by 16 bytes of code.
bool FuzzAuditCodec(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  if (pb::LogBatch batch; batch.ParseFromString(std::string(input))) {
    return BuildCompactSegment({batch.SerializeAsString()}).has_value();
  }
  const size_t model_size = std::max<size_t>(input.size(), 16) - 16;
  const Result<ColumnModel> model = ColumnModel::Parse(input.substr(0, model_size));
  return model && DecodeBatches(*model, input.substr(model_size), 1, 1000);
}

SeedInputs MakeAuditCodecSeeds() { return {MakeAuditBatch().SerializeAsString()}; }

const FuzzRegistration kAuditCodec("audit_codec", {FuzzAuditCodec, MakeAuditCodecSeeds});

}  // namespace
}  // namespace wavelength
