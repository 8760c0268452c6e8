#include "ingest/ingest_job.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "base/file.h"
#include "base/quoted_text.h"
#include "base/random.h"
#include "base/table_reader.h"
#include "catalog/unicode_forms.h"
#include "ingest/equivalent_names.h"
#include "ingest/playlist.h"
#include "ingest/playlist_finder.h"
#include "ingest/release_date.h"
#include "ingest/rights_columns.h"
#include "ingest/source_probe.h"
#include "ingest/subtitle_files.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTitleIdLength = 128;
constexpr size_t kMaxTextLength = 4096;
constexpr auto kMediaExtensions = std::to_array<std::string_view>(
    {".3gp", ".asf", ".avi", ".dv",  ".flv",  ".gxf", ".m2ts", ".m2v",
     ".m4v", ".mkv", ".mov", ".mp4", ".mpeg", ".mpg", ".mts",  ".mxf",
     ".nut", ".ogv", ".ts",  ".vob", ".webm", ".wmv", ".wtv",  ".y4m"});
// Release 0.2.0 skipped these. They are often intermediate files, and take no other file's title
// ID.
constexpr auto kSecondaryExtensions = std::to_array<std::string_view>(
    {".3g2", ".dif", ".divx", ".dvr-ms", ".f4v", ".h264", ".hevc", ".ismv", ".m1v", ".m2p", ".m2t",
     ".mod", ".mpe", ".mpv",  ".ogm",    ".qt",  ".rm",   ".rmvb", ".tod",  ".trp", ".vro"});
constexpr auto kTextExtensions = std::to_array<std::string_view>({".csv", ".tsv", ".txt"});

bool HasExtension(const fs::path& path, std::span<const std::string_view> extensions) {
  return std::ranges::count(extensions, boost::to_lower_copy(path.extension().string())) > 0;
}

bool HasMediaExtension(const fs::path& path) {
  return HasExtension(path, kMediaExtensions) || HasExtension(path, kSecondaryExtensions);
}

bool IsSubtitleFile(const fs::path& path) {
  return GetSubtitleFileKind(path) != SubtitleFileKind::kNone;
}

// Packagers give every title's playlist the same name, and a directory of its own.
std::string GetDefaultName(const fs::path& file) {
  static const std::set<std::string> kGenericStems{"dash",     "hls",    "index",    "main",
                                                   "manifest", "master", "playlist", "stream"};
  if (!IsPlaylist(file) || !kGenericStems.contains(boost::to_lower_copy(file.stem().string())))
    return file.stem();
  fs::path directory = fs::absolute(file).lexically_normal().parent_path();
  while (kGenericStems.contains(boost::to_lower_copy(directory.filename().string())))
    directory = directory.parent_path();
  return directory.filename();
}

std::string ReadPrefix(const fs::path& path) {
  std::string prefix(1 << 14, '\0');
  prefix.resize(std::ifstream(path).read(prefix.data(), std::ssize(prefix)).gcount());
  return prefix;
}

bool IsTextFile(const fs::path& path) {
  return HasExtension(path, kTextExtensions) ||
         (!HasMediaExtension(path) && ReadPrefix(path).find('\0') == std::string::npos);
}

std::span<const TableColumn> GetManifestColumns() {
  static const std::array<TableColumn, 9> kColumns{{
      {"file", true, {"files", "filename", "path"}},
      {"id", false, {"title_id"}},
      {"title", false},
      {"name", false},
      {"description", false},
      {"release_date", false},
      GetRightsColumns()[0],
      GetRightsColumns()[1],
      GetRightsColumns()[2],
  }};
  return kColumns;
}

// The search for a header parses every line with every delimiter, so this excludes traces first.
bool MayHaveFileColumn(const std::string& prefix) {
  const std::string text = boost::to_lower_copy(prefix);
  return boost::contains(text, "file") || boost::contains(text, "path");
}

bool IsManifest(const fs::path& path) {
  if (!IsTextFile(path)) return false;
  const std::string prefix = ReadPrefix(path);
  return MayHaveFileColumn(prefix) && HasTableHeader(prefix, GetManifestColumns());
}

bool MayBeUnreleased(const TableRow& row) {
  const auto today = std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now());
  return !IsPastReleaseDate(row.GetText("release_date"), today);
}

// The column with which `path` restricts rights, if it is a manifest. That includes a manifest that
// ingest refuses: one in UTF-16, with a repeated column, or with only malformed rows.
Result<std::optional<std::string>> FindRightsColumn(const fs::path& path) {
  std::optional<std::string> column;
  std::error_code ignored;
  if (!fs::is_regular_file(path, ignored) || !IsTextFile(path)) return column;
  std::string text = ReadPrefix(path);
  std::erase(text, '\0');
  if (!MayHaveFileColumn(text)) return column;
  WL_ASSIGN_OR_RETURN(text, ReadFile(path));
  std::erase(text, '\0');
  const auto check_row = [&](const TableRow& row) {
    if (!column && MayBeUnreleased(row)) column = "release_date";
    return Status();
  };
  const auto check_column = [&](const std::string& name) {
    if (!column && ResemblesRightsColumn(name)) column = name;
    return Status();
  };
  std::vector<std::string_view> file_column_names = GetManifestColumns()[0].aliases;
  file_column_names.push_back(GetManifestColumns()[0].name);
  for (const std::string_view name : file_column_names) {
    const std::array<TableColumn, 2> columns{{{name}, {"release_date", false}}};
    std::ignore = ReadTable(text, columns, check_row,
                            {.handle_row_error = [](const Status&) { return Status(); },
                             .handle_unknown_column = check_column});
  }
  return column;
}

// Converts `text` to NFC, and replaces each run of ASCII characters that a title ID cannot contain
// with a hyphen.
std::string DeriveTitleId(const std::string& text) {
  static const std::regex kInvalidRun(R"([\x00-\x2C/:-@\[-\^`{-\x7F]+)");
  return boost::trim_copy_if(std::regex_replace(NormalizeToNfc(text), kInvalidRun, "-"),
                             boost::is_any_of("-."));
}

bool IsValidTitleId(const std::string& text) {
  return !text.empty() && text.size() <= kMaxTitleIdLength && DeriveTitleId(text) == text;
}

Status ValidateText(std::string_view field, const std::string& text) {
  if (text.size() > kMaxTextLength) {
    return MakeInvalidArgument("the {} has {} bytes; the limit is {}", field, text.size(),
                               kMaxTextLength);
  }
  if (RemoveInvalidUtf8(text) == text) return {};
  return MakeInvalidArgument("the {} {} is not UTF-8; save the manifest as UTF-8 CSV", field,
                             QuoteText(text));
}

Status ValidateJob(const IngestJob& job) {
  for (const fs::path& file : job.files) {
    std::error_code error;
    if (fs::is_regular_file(file, error)) continue;
    return MakeInvalidArgument("{}: {}", file.string(),
                               error ? error.message() : "not a regular file");
  }
  if (!IsValidTitleId(job.title_id)) {
    return MakeInvalidArgument(
        "title ID {} must be 1 to {} bytes of letters, digits, '_', and "
        "interior '-' and '.'",
        QuoteText(job.title_id), kMaxTitleIdLength);
  }
  WL_RETURN_IF_ERROR(ValidateText("title ID", job.title_id));
  WL_RETURN_IF_ERROR(ValidateText("name", job.GetName()));
  return ValidateText("description", job.description.value_or(""));
}

// Returns at least one path.
std::vector<fs::path> ParseFileCell(std::string_view text, const fs::path& directory) {
  std::vector<std::string> names;
  std::vector<fs::path> files;
  for (std::string& name : boost::split(names, text, boost::is_any_of("|"))) {
    std::ranges::replace(name, '\\', '/');
    files.push_back(ResolveEquivalentPath(directory, boost::trim_copy(name)));
  }
  return files;
}

// The column "title" supplies the name, and the ID too if it is a valid one, unless other columns
// do.
Result<IngestJob> ParseManifestRow(const TableRow& row, const fs::path& directory) {
  const auto find_text = [&](std::string_view column) -> std::optional<std::string> {
    if (row.GetText(column).empty()) return std::nullopt;
    return std::string(row.GetText(column));
  };
  IngestJob job{std::string(row.GetText("id")), find_text("name"), find_text("description")};
  const std::string title = NormalizeToNfc(row.GetText("title"));
  if (job.title_id.empty() && IsValidTitleId(title)) job.title_id = title;
  if (!job.name) job.name = find_text("title");
  WL_ASSIGN_OR_RETURN(job.rights, ParseRightsCells(row));

  if (row.GetText("available_from").empty() && MayBeUnreleased(row)) {
    return row.MakeCellError("release_date",
                             "may not have passed, but would not delay the title; set "
                             "available_from, or write a past date as YYYY-MM-DD");
  }
  if (row.GetText("file").empty()) return row.MakeCellError("file", "is empty");
  job.files = ParseFileCell(row.GetText("file"), directory);
  if (job.files.size() > 1) job.kind = SourceKind::kLadder;
  return job;
}

// Whether a media file has a longer part of `subtitle_stem` as its stem than `media_file` has, as
// "Film.2.mkv" has of "Film.2.en".
bool HasCloserMediaFile(const std::set<std::string>& names, fs::path subtitle_stem,
                        const fs::path& media_file) {
  for (; subtitle_stem.native().size() > media_file.stem().native().size();
       subtitle_stem = subtitle_stem.stem()) {
    const std::string prefix = subtitle_stem.string() + '.';
    for (auto name = names.lower_bound(prefix); name != names.end() && name->starts_with(prefix);
         ++name) {
      const fs::path path = *name;
      if (path.stem() == subtitle_stem &&
          (HasMediaExtension(path) || path.extension() == media_file.extension())) {
        return true;
      }
    }
  }
  return false;
}

// A ladder's files may include subtitle files, named as ANYTHING.LANGUAGE.vtt.
void MoveSubtitleFiles(IngestJob& job) {
  if (std::ranges::all_of(job.files, IsSubtitleFile)) return;
  std::erase_if(job.files, [&](const fs::path& path) {
    if (!IsSubtitleFile(path)) return false;
    const auto is_same_file = [&](const SubtitleFile& other) {
      std::error_code ignored;
      return fs::equivalent(other.path, path, ignored);
    };
    const std::string stem = path.stem();
    if (std::ranges::none_of(job.subtitle_files, is_same_file)) {
      job.subtitle_files.push_back(
          {path, stem.find('.') == std::string::npos
                     ? "und"
                     : NormalizeLanguageTag(stem.substr(stem.find('.') + 1))});
    }
    return true;
  });
}

// The title ID and the language in the name of a subtitle file that is given without its media.
std::pair<std::string, std::string> ParseSubtitleFileName(const fs::path& path,
                                                          const std::string& title_id) {
  const std::string stem = NormalizeToNfc(path.stem().string());
  const size_t dot = !title_id.empty() && (stem + '.').starts_with(title_id + '.')
                         ? title_id.size()
                         : stem.rfind('.');
  const std::string tag = dot < stem.size() ? stem.substr(dot + 1) : "";
  const std::string language = NormalizeLanguageTag(tag);
  const bool has_language = language != "und" || tag == "und";
  return {title_id.empty() ? DeriveTitleId(has_language ? stem.substr(0, dot) : stem) : title_id,
          language};
}

class JobCollector {
 public:
  explicit JobCollector(const IngestInputs& inputs) : inputs_(inputs) {}

  IngestJobList CollectJobs() {
    CheckNamedManifests();
    if (rights_error_) return MakeRefusedList();
    if (inputs_.is_ladder) {
      RecordError(AddJob({.kind = SourceKind::kLadder, .files = inputs_.paths}));
    } else {
      for (const fs::path& path : inputs_.paths) AddPath(path);
    }
    AddLinkedFiles();
    for (const fs::path& path : secondary_files_) {
      if (FindFileWithTitleId(path)) {
        CountSkippedFile(path);
      } else {
        RecordError(AddJob({.files = {path}}));
      }
    }
    for (const fs::path& path : playlists_) {
      if (const fs::path* other = FindFileWithTitleId(path)) {
        list_.warnings.push_back(fmt::format("skipped {}, whose title ID is also that of {}",
                                             path.string(), other->string()));
      } else {
        RecordError(AddJob({.files = {path}}));
      }
    }
    for (const fs::path& path : subtitle_paths_) RecordError(AddJob({.files = {path}}));
    if (rights_error_) return MakeRefusedList();
    RefuseAmbiguousTitles();
    return std::move(list_);
  }

  // The titles and errors of all parts.
  size_t entry_count() const { return entry_count_; }

 private:
  // Counts one title or error, and returns whether it belongs to this part. A row has the same
  // index whether or not this machine can read its file.
  bool TakeEntry() {
    return GetPartIndex(entry_count_++, inputs_.part_count) == inputs_.part_index;
  }

  void RecordError(const Status& status) {
    if (!status && TakeEntry()) list_.errors.push_back(status.error());
  }

  // For a directory or manifest that cannot be read. Any part may lack titles, so each reports it.
  void RecordListingError(const Status& status) {
    if (status) return;
    ++entry_count_;
    list_.errors.push_back(status.error());
  }

  // A manifest's rows can name files in any directory. A title that does not come from its row
  // would lack its rights, so such a manifest among the other inputs fails the whole command.
  void CheckManifestHasNoRights(const fs::path& path, std::string_view remedy) {
    if (rights_error_) return;
    const Result<std::optional<std::string>> column = FindRightsColumn(path);
    if (!column) {
      rights_error_ = column.error();
    } else if (*column) {
      rights_error_ = MakeInvalidArgument(
          "{} has the column {}, so no title is published; name that manifest {}", path.string(),
          QuoteText(**column), remedy);
    }
  }

  // A shell pattern names a manifest together with its files.
  void CheckNamedManifests() {
    const auto is_media = [](const fs::path& path) {
      std::error_code ignored;
      if (!fs::is_regular_file(path, ignored)) return fs::is_directory(path, ignored);
      if (IsSubtitleFile(path) || IsManifest(path)) return false;
      const Result<std::optional<std::string>> column = FindRightsColumn(path);
      return !column || !*column;
    };
    const auto media_path = std::ranges::find_if(inputs_.paths, is_media);
    if (media_path == inputs_.paths.end()) return;
    for (const fs::path& path : inputs_.paths) {
      if (!IsSubtitleFile(path)) CheckManifestHasNoRights(path, "without " + media_path->string());
    }
  }

  IngestJobList MakeRefusedList() {
    entry_count_ = 1;
    return {.errors = {rights_error_.value()}};
  }

  void RefuseAmbiguousTitles() {
    std::erase_if(list_.jobs, [&](const IngestJob& job) {
      if (!ambiguous_title_ids_.contains(job.title_id)) return false;
      list_.errors.push_back(MakeInvalidArgument(
          "title {} is not published, because its rows state different rights; keep one row",
          QuoteText(job.title_id)));
      return true;
    });
  }

  // Null if the default title ID of `path` is free.
  const fs::path* FindFileWithTitleId(const fs::path& path) const {
    const auto entry = files_by_title_id_.find(
        NormalizeToNfc(inputs_.title_id.value_or(DeriveTitleId(GetDefaultName(path)))));
    return entry == files_by_title_id_.end() ? nullptr : &entry->second;
  }

  // A symbolic link is a title unless its target is one already.
  void AddLinkedFiles() {
    if (linked_files_.empty()) return;
    std::error_code error;
    std::map<fs::path, fs::path> files_by_target;
    for (const auto& [title_id, file] : files_by_title_id_)
      files_by_target.emplace(fs::canonical(file, error), file);
    for (const fs::path& file : secondary_files_)
      files_by_target.emplace(fs::canonical(file, error), file);
    for (const fs::path& link : linked_files_) {
      const auto [entry, is_new] = files_by_target.emplace(fs::canonical(link, error), link);
      if (is_new || error) {
        AddDirectoryFile(link);
      } else {
        list_.warnings.push_back(fmt::format("skipped the link {}, which is the same file as {}",
                                             link.string(), entry->second.string()));
      }
    }
  }

  void AddDirectoryFile(const fs::path& path) {
    if (HasExtension(path, kSecondaryExtensions)) return secondary_files_.push_back(path);
    RecordError(AddJob({.files = {path}}));
  }

  void CountSkippedFile(const fs::path& path) {
    ++list_.skipped_counts_by_extension[boost::to_lower_copy(path.extension().string())];
  }

  void AddPath(const fs::path& path) {
    std::error_code error;
    if (fs::is_directory(path, error)) return RecordListingError(AddDirectory(path));
    // Last, because a shell pattern also names the subtitle files beside its media files.
    if (IsSubtitleFile(path)) return subtitle_paths_.push_back(path);
    if (fs::is_regular_file(path, error) && IsManifest(path))
      return RecordListingError(AddManifest(path));
    RecordError(AddJob({.files = {path}}));
  }

  Status AddDirectory(const fs::path& directory) {
    WL_ASSIGN_OR_RETURN(const auto* names, ListDirectory(directory));
    for (const std::string& name : *names) {
      if (!name.starts_with('.') && HasExtension(name, kTextExtensions))
        CheckManifestHasNoRights(directory / name, "instead of the directory");
    }
    std::ranges::move(playlist_finder_.FindTitlePlaylists(directory, *names),
                      std::back_inserter(playlists_));
    for (const std::string& name : *names) {
      const fs::path path = directory / name;
      if (name.starts_with('.') || playlist_finder_.IsPackageFile(path)) continue;
      std::error_code error;
      const fs::file_status status = fs::symlink_status(path, error);
      if (fs::is_directory(status)) {
        RecordListingError(AddDirectory(path));
      } else if (fs::is_symlink(status) && fs::is_directory(path, error)) {
        list_.warnings.push_back(fmt::format(
            "skipped {}, a link to a directory; name it to ingest its files", path.string()));
      } else if (HasMediaExtension(path) ||
                 (boost::iends_with(name, ".csv") && !IsManifest(path))) {
        fs::is_symlink(status) ? linked_files_.push_back(path) : AddDirectoryFile(path);
      } else if (!IsSubtitleFile(path) && !boost::iends_with(name, ".csv")) {
        CountSkippedFile(path);
      }
    }
    return {};
  }

  Status AddManifest(const fs::path& path) {
    WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
    const auto add_row = [&](const TableRow& row) -> Status {
      WL_ASSIGN_OR_RETURN(IngestJob job, ParseManifestRow(row, path.parent_path()));
      const Status status = AddJob(std::move(job));
      return status ? status
                    : status.error().WithContext(fmt::format("line {}", row.line_number()));
    };
    const auto record_error = [&](const Status& status) -> Status {
      if (!status) RecordError(status.error().WithContext(path.string()));
      return {};
    };
    const auto names_file = [&](const std::string& cell) {
      std::error_code ignored;
      return fs::is_regular_file(ParseFileCell(cell, path.parent_path()).front(), ignored);
    };
    const auto report_column = std::bind_front(&JobCollector::ReportUnknownColumn, this, path);
    const Status status =
        ReadTable(text, GetManifestColumns(), add_row, {record_error, names_file, report_column});
    return status ? status : status.error().WithContext(path.string());
  }

  Status ReportUnknownColumn(const fs::path& manifest, const std::string& name) {
    if (ResemblesRightsColumn(name)) {
      return MakeInvalidArgument(
          "the column {} resembles a restriction of rights, so no title of the manifest is "
          "published; rename it to available_from, available_until or territories, or delete it "
          "and the rows that it restricts",
          QuoteText(name));
    }
    const auto columns = std::views::transform(GetManifestColumns(), &TableColumn::name);
    list_.warnings.push_back(fmt::format("{}: ignored the column {}, which is not one of {}",
                                         manifest.string(), QuoteText(name),
                                         fmt::join(columns, ", ")));
    return {};
  }

  Status AddJob(IngestJob job) {
    const fs::path file = job.files.front();
    const bool has_only_subtitles = std::ranges::all_of(job.files, IsSubtitleFile);
    job.title_id = NormalizeToNfc(inputs_.title_id.value_or(job.title_id));
    if (job.title_id.empty() && !inputs_.title_id) {
      job.title_id = has_only_subtitles ? ParseSubtitleFileName(file, "").first
                                        : DeriveTitleId(GetDefaultName(file));
    }
    if (inputs_.name) job.name = inputs_.name;
    if (inputs_.description) job.description = inputs_.description;
    WL_RETURN_IF_ERROR(AddRightsOptions(inputs_.rights, job.rights));
    const auto earlier = rights_by_title_id_.find(job.title_id);
    if (earlier != rights_by_title_id_.end() && job.rights != inputs_.rights &&
        job.rights != earlier->second) {
      ambiguous_title_ids_.insert(job.title_id);
      return MakeInvalidArgument("{}: an earlier row gives title {} other rights", file.string(),
                                 QuoteText(job.title_id));
    }
    WL_RETURN_IF_ERROR(ValidateJob(job));
    if (has_only_subtitles) return AddSubtitleJob(std::move(job));
    if (!inputs_.removed_subtitle_languages.empty())
      return MakeInvalidArgument(
          "--remove-subtitles changes a published title, and takes no media file");
    if (IsPlaylist(file)) job.kind = SourceKind::kLadder;
    if (job.kind == SourceKind::kMedia && IsTextFile(file)) job.kind = SourceKind::kTrace;
    for (const fs::path& path : job.files) {
      if (IsSubtitleFile(path)) continue;
      for (const std::string& name : ListEquivalentNames(path.filename())) {
        const fs::path alias = fs::path(path).replace_filename(name);
        // Another file of that name has subtitles of its own.
        if (std::error_code ignored; alias == path || !fs::exists(alias, ignored))
          WL_RETURN_IF_ERROR(AddSubtitleFiles(alias, job));
      }
    }
    if (job.kind == SourceKind::kLadder) MoveSubtitleFiles(job);
    // Of two files in one language, the first gets the plain language tag.
    std::ranges::stable_sort(job.subtitle_files, {}, [](const SubtitleFile& subtitle_file) {
      return GetSubtitleFileKind(subtitle_file.path);
    });
    return RecordJob(std::move(job), file);
  }

  // Several arguments or rows may give subtitles of one title, which are then one job.
  Status AddSubtitleJob(IngestJob job) {
    const fs::path file = job.files.front();
    for (const fs::path& path : std::exchange(job.files, {})) {
      if (!sidecar_files_.contains(path.lexically_normal()))
        job.subtitle_files.push_back({path, ParseSubtitleFileName(path, job.title_id).second});
    }
    if (job.subtitle_files.empty()) return {};
    if (const auto entry = subtitle_job_indexes_.find(job.title_id);
        entry != subtitle_job_indexes_.end()) {
      if (entry->second)
        std::ranges::move(job.subtitle_files,
                          std::back_inserter(list_.jobs[*entry->second].subtitle_files));
      return {};
    }
    job.removed_subtitle_languages = inputs_.removed_subtitle_languages;
    const std::string title_id = job.title_id;
    const size_t index = list_.jobs.size();
    WL_RETURN_IF_ERROR(RecordJob(std::move(job), file));
    subtitle_job_indexes_[title_id] =
        index < list_.jobs.size() ? std::optional(index) : std::nullopt;
    return {};
  }

  Status RecordJob(IngestJob job, const fs::path& file) {
    if (const auto [other, is_new] = files_by_title_id_.emplace(job.title_id, file); !is_new) {
      return MakeInvalidArgument("{}: title ID \"{}\" is also that of {}", file.string(),
                                 job.title_id, other->second.string());
    }
    for (const SubtitleFile& subtitle_file : job.subtitle_files)
      sidecar_files_.insert(subtitle_file.path.lexically_normal());
    rights_by_title_id_[job.title_id] = job.rights;
    if (TakeEntry()) list_.jobs.push_back(std::move(job));
    return {};
  }

  // Finds STEM.srt and STEM.LANGUAGE.srt beside `media_file`.
  Status AddSubtitleFiles(const fs::path& media_file, IngestJob& job) {
    const fs::path directory = media_file.has_parent_path() ? media_file.parent_path() : ".";
    const std::string prefix = media_file.stem().string() + '.';
    WL_ASSIGN_OR_RETURN(const auto* names, ListDirectory(directory));
    for (auto name = names->lower_bound(prefix); name != names->end() && name->starts_with(prefix);
         ++name) {
      if (!IsSubtitleFile(directory / *name)) continue;
      const std::string stem = fs::path(*name).stem();
      const std::string tag = stem.substr(std::min(prefix.size(), stem.size()));
      const std::string language = NormalizeLanguageTag(tag);
      if (!HasCloserMediaFile(*names, stem, media_file))
        job.subtitle_files.push_back({directory / *name, language});
    }
    return {};
  }

  // Cached, because one directory may hold the whole archive.
  Result<const std::set<std::string>*> ListDirectory(const fs::path& directory) {
    const auto [entry, is_new] = names_by_directory_.try_emplace(directory);
    if (!is_new) return &entry->second;
    std::error_code error;
    for (fs::directory_iterator file(directory, error), end; file != end; file.increment(error)) {
      entry->second.insert(file->path().filename());
    }
    if (error) return MakeError(ErrorCode::kIo, "{}: {}", directory.string(), error.message());
    return &entry->second;
  }

  const IngestInputs& inputs_;
  IngestJobList list_;
  size_t entry_count_ = 0;
  PlaylistFinder playlist_finder_;
  // These four become titles after the other files, which take precedence.
  std::vector<fs::path> linked_files_;
  std::vector<fs::path> secondary_files_;
  std::vector<fs::path> playlists_;
  std::vector<fs::path> subtitle_paths_;
  std::set<fs::path> sidecar_files_;  // The subtitle files of the jobs so far.
  // By title ID. The index is absent if the job belongs to another part.
  std::map<std::string, std::optional<size_t>> subtitle_job_indexes_;
  std::map<std::string, fs::path> files_by_title_id_;
  std::map<std::string, RightsChange> rights_by_title_id_;
  std::set<std::string> ambiguous_title_ids_;  // Their rows state different rights.
  std::optional<Error> rights_error_;          // It fails every title.
  std::map<fs::path, std::set<std::string>> names_by_directory_;
};

}  // namespace

std::string IngestJob::GetName() const {
  return name.value_or(files.empty() ? "" : GetDefaultName(files[0]));
}

// Each run of `part_count` entries starts at a pseudorandom part. Otherwise, a manifest in which
// films and their trailers alternate would give all films to half of the parts.
size_t GetPartIndex(size_t entry_index, size_t part_count) {
  return (entry_index + DeriveSeed(0, entry_index / part_count) % part_count) % part_count;
}

Result<IngestJobList> ListIngestJobs(const IngestInputs& inputs) {
  if (inputs.part_index >= inputs.part_count) {
    return MakeInvalidArgument("--part-index {} is not below --part-count {}", inputs.part_index,
                               inputs.part_count);
  }
  if (inputs.paths.empty() && inputs.title_id &&
      (inputs.name || inputs.description || !inputs.removed_subtitle_languages.empty() ||
       !inputs.rights.empty())) {
    IngestJob job{NormalizeToNfc(*inputs.title_id), inputs.name, inputs.description};
    job.removed_subtitle_languages = inputs.removed_subtitle_languages;
    job.rights = inputs.rights;
    WL_RETURN_IF_ERROR(ValidateJob(job));
    return IngestJobList{.jobs = {job}};
  }
  if (inputs.paths.empty()) return MakeInvalidArgument("name a file, a directory or a manifest");
  JobCollector collector(inputs);
  IngestJobList list = collector.CollectJobs();
  const size_t title_count = collector.entry_count();
  if (title_count == 0) {
    return MakeInvalidArgument(
        "{} contains no media file or trace with a known extension; name each file, or list them "
        "in a manifest",
        inputs.paths[0].string());
  }
  if (title_count > 1 && (inputs.title_id || inputs.name || inputs.description)) {
    return MakeInvalidArgument(
        "--title, --name and --description apply to one title, but the "
        "inputs are {}; for renditions of one title, add --ladder",
        title_count);
  }
  return list;
}

}  // namespace wavelength
