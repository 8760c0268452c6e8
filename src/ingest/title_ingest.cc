#include "ingest/title_ingest.h"

#include <unicode/uloc.h>

#include "base/file.h"
#include "base/quoted_text.h"
#include "ingest/build_record.h"
#include "ingest/last_frame_check.h"
#include "ingest/playlist.h"
#include "ingest/subtitle_edit.h"
#include "ingest/subtitles.h"
#include "ingest/truncation_check.h"
#include "media/title_files.h"
#include "replication/publisher.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// Another encode of the same source can differ by a few frames.
constexpr Duration kDurationTolerance = 200ms;
// Audio may extend beyond each end of the video by 1 s without a held picture.
constexpr Duration kStatedDurationTolerance = 2s;

Result<IngestOutcome> UpdateLabel(PublicationClient& client, const IngestJob& job) {
  const uint64_t version = job.files.empty() ? 0 : client.initial_state().version;
  WL_ASSIGN_OR_RETURN(const bool is_unchanged,
                      client.ConfirmPublication(version, {job.name, job.description, job.rights}));
  if (is_unchanged) return IngestOutcome::kUnchanged;
  WL_RETURN_IF_ERROR(client.ChangeLabel({job.name, job.description, job.rights}));
  return IngestOutcome::kPublished;
}

// Another process, such as a cache cleaner, can delete files of the work directory at any time.
Status CheckTitleFiles(const pb::TitleManifest& manifest, const fs::path& directory) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  const auto check_file = [&](const std::string& name, std::optional<Bytes> size) -> Status {
    const auto file = std::ranges::find(manifest.files(), name, &pb::TitleFile::name);
    if (file != manifest.files().end() && (!size || *size == Bytes(file->size_bytes()))) return {};
    return MakeError(ErrorCode::kDataLoss, "{} was deleted or changed during the encode",
                     (directory / name).string());
  };
  for (int index = 0; index < title->rendition_count() && !title->is_synthetic(); ++index)
    WL_RETURN_IF_ERROR(check_file(GetRenditionFileName(index), title->renditions()[index].size()));
  for (const std::string& language : title->metadata().subtitle_languages)
    WL_RETURN_IF_ERROR(check_file(GetSubtitleFileName(language), std::nullopt));
  return {};
}

// A recorder can also stop within a frame, so the operator decides.
Status CheckLastFrames(const IngestJob& job) {
  if (job.kind == SourceKind::kTrace) return {};
  for (const fs::path& file : job.files) {
    WL_ASSIGN_OR_RETURN(const bool is_cut, EndsWithinFrame(file));
    if (!is_cut) continue;
    return MakeInvalidArgument(
        "the file may be truncated: {} ends within a frame; if it is a recording that was stopped "
        "there, add --allow-shorter",
        file.filename().string());
  }
  return {};
}

// A cut that leaves a valid file is evident only from the title that it would replace.
Status CheckNotShortened(PublicationClient& client, const IngestJob& job,
                         const fs::path& directory) {
  // The build has compared a playlist's segments with the duration that it states.
  if (client.initial_state().version == 0 || IsPlaylist(job.files[0])) return {};
  WL_ASSIGN_OR_RETURN(const std::optional<Duration> former_duration, client.FetchDuration());
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  if (title->version() == client.initial_state().version ||
      (former_duration && title->duration() + kDurationTolerance >= *former_duration)) {
    return {};
  }
  for (const fs::path& file : job.files) {
    if (job.kind == SourceKind::kTrace) break;
    WL_ASSIGN_OR_RETURN(const std::optional<Duration> stated_duration, FindStatedDuration(file));
    if (stated_duration && *stated_duration <= title->duration() + kStatedDurationTolerance)
      return {};
  }
  return MakeInvalidArgument(
      "the file may be truncated: its {:.1f} s, a duration that it does not state, would replace a "
      "title {}; if it is complete, add --allow-shorter",
      ToSeconds(title->duration()),
      former_duration ? fmt::format("of {:.1f} s", ToSeconds(*former_duration))
                      : "that no controller has loaded");
}

// "en" and "eng" are two tracks, which viewers see under one name.
void WarnOfLanguages(const WebVttFiles& added_files, const WebVttFiles& files,
                     const IngestObserver& observer) {
  const auto get_long_code = [](const std::string& tag) {
    return tag.size() == 2 ? std::string(uloc_getISO3Language(tag.c_str())) : tag;
  };
  for (const WebVttFile& added : added_files) {
    if (added.language == "und")
      observer.report_warning(
          "a subtitle file states no language; name it as NAME.LANGUAGE.EXTENSION");
    for (const WebVttFile& other : files) {
      if (other.language == added.language ||
          get_long_code(other.language) != get_long_code(added.language))
        continue;
      observer.report_warning(fmt::format(
          "the subtitles {0} do not replace {1}; to remove those, use --remove-subtitles {1}",
          added.language, other.language));
    }
  }
}

// The work on one title, whose directory the caller has locked.
class TitleIngester {
 public:
  TitleIngester(PublicationClient& client, const IngestJob& job, const IngestOptions& options,
                const IngestObserver& observer, const fs::path& title_directory)
      : client_(client),
        published_(client.initial_state()),
        job_(job),
        options_(options),
        observer_(observer),
        files_directory_(title_directory / "files"),
        edit_directory_(title_directory / "edit"),
        record_file_(title_directory / "build_record"),
        timeline_file_(title_directory / "timeline") {}

  Result<IngestOutcome> IngestJobFiles() {
    WL_RETURN_IF_ERROR(RemoveRecursively(edit_directory_));
    Result<IngestOutcome> outcome = job_.files.empty() ? EditPublishedTitle() : IngestSources();
    std::ignore = RemoveRecursively(edit_directory_);
    return outcome;
  }

 private:
  struct PublishedSubtitles {
    Duration title_duration{};
    WebVttFiles files;
  };

  Result<IngestOutcome> IngestSources() {
    WL_ASSIGN_OR_RETURN(attributes_, ReadSourceAttributes(job_, options_.build));
    built_ = BuildRecord::Read(record_file_);
    const pb::TitleSource& former = published_.record.source();
    if (former.attribute_hash() == attributes_.ComputeHash()) {
      source_.set_media_hash(former.media_hash());
      source_.set_subtitle_hash(former.subtitle_hash());
    } else {
      WL_ASSIGN_OR_RETURN(source_, HashSourceContents(job_, options_.build));
    }
    source_.set_attribute_hash(attributes_.ComputeHash());

    const bool has_local_record =
        former.media_hash() == 0 && built_ &&
        (built_->version == published_.version || built_->version == former.released_version());
    const bool has_same_media =
        has_local_record ? built_->MatchesSources(attributes_) || built_->MatchesMedia(attributes_)
                         : former.media_hash() == source_.media_hash();
    if (!has_same_media || options_.forces_build) return BuildAndPublish();
    WL_ASSIGN_OR_RETURN(const bool is_playable, client_.VerifyPublication());
    if (!is_playable) return BuildAndPublish();
    const bool has_same_subtitles =
        job_.kind == SourceKind::kTrace ||
        (has_local_record ? built_->MatchesSources(attributes_)
                          : former.subtitle_hash() == source_.subtitle_hash());
    if (!has_same_subtitles) return RebuildSubtitles();
    if (former.has_timeline()) *source_.mutable_timeline() = former.timeline();
    *source_.mutable_overridden_checksums_by_language() = former.overridden_checksums_by_language();
    if (former.attribute_hash() != source_.attribute_hash())
      WL_RETURN_IF_ERROR(client_.RecordSource(source_));
    return UpdateLabel(client_, job_);
  }

  Result<IngestOutcome> EditPublishedTitle() {
    if (published_.version == 0) return MakeNotPublishedError(job_.title_id);
    if (job_.subtitle_files.empty() && job_.removed_subtitle_languages.empty())
      return UpdateLabel(client_, job_);
    source_ = published_.record.source();
    if (source_.media_hash() == 0 && source_.released_version() == 0)
      source_.set_released_version(published_.version);
    WL_ASSIGN_OR_RETURN(const PublishedSubtitles published, DownloadSubtitles());
    for (const std::string& language : job_.removed_subtitle_languages) {
      if (std::ranges::count(published.files, language, &WebVttFile::language) == 0 &&
          !source_.overridden_checksums_by_language().contains(language)) {
        return MakeError(ErrorCode::kNotFound, "the title has no subtitles {}",
                         QuoteText(language));
      }
    }
    WL_ASSIGN_OR_RETURN(const fs::path directory, CreateEditDirectory("converted"));
    const SubtitleSources sources{.files = job_.subtitle_files,
                                  .file_timeline = DecodeTimeline(source_.timeline()),
                                  .title_duration = published.title_duration};
    WL_ASSIGN_OR_RETURN(const auto languages, ConvertSubtitles(sources, directory, observer_));
    if (languages.empty() && !job_.subtitle_files.empty())
      return MakeInvalidArgument("the subtitle files give no track");
    WL_ASSIGN_OR_RETURN(const WebVttFiles added_files, ReadWebVttFiles(directory, languages));
    WebVttFiles files = published.files;
    OverrideSubtitles(added_files, job_.removed_subtitle_languages, files, source_);
    WarnOfLanguages(added_files, files, observer_);
    return PublishSubtitles(published.files, files);
  }

  Result<IngestOutcome> RebuildSubtitles() {
    WL_ASSIGN_OR_RETURN(const PublishedSubtitles published, DownloadSubtitles());
    WL_ASSIGN_OR_RETURN(const fs::path directory, CreateEditDirectory("converted"));
    WL_ASSIGN_OR_RETURN(const BuiltSubtitles built, BuildSubtitleFiles(job_, directory, observer_));
    WL_RETURN_IF_ERROR(CheckSourcesUnchanged());
    *source_.mutable_timeline() = EncodeTimeline(built.timeline);
    WL_ASSIGN_OR_RETURN(WebVttFiles files, ReadWebVttFiles(directory, built.languages));
    KeepOverrides(published.files, published_.record.source(), files, source_);
    return PublishSubtitles(published.files, files);
  }

  // Requires DownloadSubtitles.
  Result<IngestOutcome> PublishSubtitles(const WebVttFiles& published_files,
                                         const WebVttFiles& files) {
    if (std::ranges::is_permutation(files, published_files)) {
      WL_RETURN_IF_ERROR(client_.RecordSource(source_));
      return UpdateLabel(client_, job_);
    }
    WL_ASSIGN_OR_RETURN(const fs::path directory, CreateEditDirectory("edited"));
    WL_ASSIGN_OR_RETURN(const pb::TitleManifest manifest,
                        WriteEditedTitle(published_.record.manifest(),
                                         edit_directory_ / "published", files, directory));
    return PublishFiles(manifest, directory, /*reuses_media=*/true);
  }

  Result<IngestOutcome> BuildAndPublish() {
    if (!options_.allows_shorter) WL_RETURN_IF_ERROR(CheckLastFrames(job_));
    Result<pb::TitleManifest> manifest = FindEarlierBuild();
    if (!manifest) {
      WL_RETURN_IF_ERROR(RemoveRecursively(files_directory_));
      manifest = BuildFiles();
    }
    if (!manifest) {
      WL_RETURN_IF_ERROR(RemoveRecursively(files_directory_));
      return manifest.error();
    }
    if (!options_.allows_shorter)
      WL_RETURN_IF_ERROR(CheckNotShortened(client_, job_, files_directory_));
    WL_ASSIGN_OR_RETURN(const IngestOutcome outcome,
                        published_.record.source().overridden_checksums_by_language().empty()
                            ? PublishFiles(*manifest, files_directory_, /*reuses_media=*/false)
                            : PublishWithOverrides(*manifest));
    std::ignore = RemoveRecursively(files_directory_);
    std::ignore = RemoveRecursively(timeline_file_);
    return outcome;
  }

  // The manifest's hash also exposes files that a crash has left incomplete, so they need no sync.
  Result<pb::TitleManifest> FindEarlierBuild() {
    if (!built_ || !built_->MatchesSources(attributes_)) return Error();
    WL_ASSIGN_OR_RETURN(pb::TitleManifest manifest, BuildTitleManifest(files_directory_));
    if (!built_->MatchesManifest(manifest)) return Error();
    // Release 0.3.0 wrote no such file.
    if (const Result<std::string> bytes = ReadFile(timeline_file_))
      std::ignore = source_.mutable_timeline()->ParseFromString(*bytes);
    return manifest;
  }

  Result<pb::TitleManifest> BuildFiles() {
    IngestJob labelled_job = job_;
    if (published_.label) {
      labelled_job.name = job_.name.value_or(published_.label->name());
      labelled_job.description = job_.description.value_or(published_.label->description());
    }
    WL_RETURN_IF_ERROR(CreateDirectories(files_directory_));
    WL_ASSIGN_OR_RETURN(const BuiltSubtitles subtitles,
                        BuildTitleFiles(labelled_job, options_.build, files_directory_, observer_));
    WL_RETURN_IF_ERROR(CheckSourcesUnchanged());
    WL_ASSIGN_OR_RETURN(pb::TitleManifest manifest, BuildTitleManifest(files_directory_));
    WL_RETURN_IF_ERROR(CheckTitleFiles(manifest, files_directory_));
    *source_.mutable_timeline() = EncodeTimeline(subtitles.timeline);
    WL_RETURN_IF_ERROR(WriteFileAtomically(timeline_file_, source_.timeline().SerializeAsString()));
    WL_RETURN_IF_ERROR(BuildRecord::Write(record_file_, attributes_, manifest));
    return manifest;
  }

  // Subtitles that were published without the sources fit new media only if it has their duration.
  Result<IngestOutcome> PublishWithOverrides(const pb::TitleManifest& manifest) {
    WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(files_directory_));
    const Result<PublishedSubtitles> published = DownloadSubtitles();
    // The error may pass, unless the origins have lost the files.
    if (!published && !options_.forces_build)
      return published.error().WithContext(
          "cannot keep the subtitles that were added alone; to omit them, add --force");
    if (!published || abs(title->duration() - published->title_duration) > kDurationTolerance) {
      observer_.report_warning(fmt::format(
          "the title has only the subtitles of its sources, without the changes made alone: {}",
          published ? "its duration has changed" : published.error().message));
      return PublishFiles(manifest, files_directory_, /*reuses_media=*/false);
    }
    WL_ASSIGN_OR_RETURN(WebVttFiles files,
                        ReadWebVttFiles(files_directory_, title->metadata().subtitle_languages));
    KeepOverrides(published->files, published_.record.source(), files, source_);
    WL_ASSIGN_OR_RETURN(const fs::path directory, CreateEditDirectory("edited"));
    WL_ASSIGN_OR_RETURN(const pb::TitleManifest edited,
                        WriteEditedTitle(manifest, files_directory_, files, directory));
    return PublishFiles(edited, directory, /*reuses_media=*/false);
  }

  Result<IngestOutcome> PublishFiles(const pb::TitleManifest& manifest, const fs::path& directory,
                                     bool reuses_media) {
    const LabelChange label =
        published_.label || job_.files.empty()
            ? LabelChange{job_.name, job_.description, job_.rights}
            : LabelChange{job_.GetName(), job_.description.value_or(""), job_.rights};
    WL_RETURN_IF_ERROR(PublishTitle(client_, manifest, directory, label, observer_.report_warning,
                                    {source_, reuses_media}));
    return IngestOutcome::kPublished;
  }

  Result<PublishedSubtitles> DownloadSubtitles() {
    WL_ASSIGN_OR_RETURN(const fs::path directory, CreateEditDirectory("published"));
    WL_RETURN_IF_ERROR(DownloadTitleFiles(client_, directory));
    WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
    WL_ASSIGN_OR_RETURN(WebVttFiles files,
                        ReadWebVttFiles(directory, title->metadata().subtitle_languages));
    return PublishedSubtitles{title->duration(), std::move(files)};
  }

  Result<fs::path> CreateEditDirectory(std::string_view name) const {
    WL_RETURN_IF_ERROR(CreateDirectories(edit_directory_ / name));
    return edit_directory_ / name;
  }

  Status CheckSourcesUnchanged() const {
    WL_ASSIGN_OR_RETURN(const SourceAttributes attributes,
                        ReadSourceAttributes(job_, options_.build));
    if (attributes == attributes_) return {};
    return MakeError(ErrorCode::kConflict,
                     "a source file has changed during the encode; repeat the command once it is "
                     "complete");
  }

  PublicationClient& client_;
  const Publication& published_;
  const IngestJob& job_;
  const IngestOptions& options_;
  const IngestObserver& observer_;
  const fs::path files_directory_;
  const fs::path edit_directory_;
  const fs::path record_file_;
  const fs::path timeline_file_;  // Of the build in files_directory_.
  SourceAttributes attributes_;
  std::optional<BuildRecord> built_;
  pb::TitleSource source_;  // For the version that the job publishes.
};

}  // namespace

Result<IngestOutcome> IngestTitle(const ClusterAccess& cluster, const IngestJob& job,
                                  const Publication& baseline, const IngestOptions& options,
                                  const IngestObserver& observer) {
  const fs::path title_directory = options.work_directory / job.title_id;
  WL_RETURN_IF_ERROR(CreateDirectories(title_directory));
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(title_directory));
  WL_ASSIGN_OR_RETURN(PublicationClient client,
                      PublicationClient::Open(cluster, job.title_id, baseline));
  WL_RETURN_IF_ERROR(client.CheckRights(job.rights));
  return TitleIngester(client, job, options, observer, title_directory).IngestJobFiles();
}

}  // namespace wavelength
