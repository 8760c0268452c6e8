#include "catalog/catalog_format.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/quoted_text.h"
#include "catalog/checksum.h"

namespace wavelength {
namespace {

constexpr auto kMagic = std::bit_cast<uint64_t>(std::array{'W', 'L', 'C', 'A', 'T', 'L', 'O', 'G'});

using ParameterWords = std::array<uint64_t, sizeof(SyntheticParameters) / sizeof(uint64_t)>;
static_assert(sizeof(SyntheticParameters) == 88, "A new layout needs a new kCatalogFormatVersion");

template <typename... Args>
Error MakeDataLossError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(ErrorCode::kDataLoss, format, std::forward<Args>(args)...);
}

void AppendWords(WordSpan source, std::vector<uint64_t>& words) {
  words.insert(words.end(), source.begin(), source.end());
}

void AppendStrings(std::span<const std::string> strings, std::vector<uint64_t>& words) {
  words.push_back(strings.size());
  for (const std::string& text : strings) AppendString(text, words);
}

std::vector<std::string> ReadStrings(WordReader& reader) {
  std::vector<std::string> strings(reader.ReadCount());
  for (std::string& text : strings) text = reader.ReadString();
  return strings;
}

// The fields of an entry that are the same in any file.
void AppendTitleFields(const TitleIndexEntry& entry, std::vector<uint64_t>& words) {
  const TitleMetadata& metadata = entry.metadata;
  AppendString(metadata.id, words);
  AppendString(metadata.name, words);
  AppendString(metadata.description, words);
  AppendStrings(metadata.audio_languages, words);
  AppendStrings(metadata.subtitle_languages, words);
  words.push_back(metadata.content_hash);
  words.push_back(entry.duration.count());
  words.push_back(entry.frame_count);
  words.push_back(entry.rendition_count);
  words.push_back(entry.ladder_checksum);
  words.push_back(metadata.recipe.has_value());
  if (metadata.recipe)
    AppendWords(std::bit_cast<ParameterWords>(metadata.recipe->parameters), words);
}

TitleIndexEntry ReadTitleFields(WordReader& reader) {
  TitleIndexEntry entry;
  TitleMetadata& metadata = entry.metadata;
  metadata.id = reader.ReadString();
  metadata.name = reader.ReadString();
  metadata.description = reader.ReadString();
  metadata.audio_languages = ReadStrings(reader);
  metadata.subtitle_languages = ReadStrings(reader);
  metadata.content_hash = reader.ReadWord();
  entry.duration = Duration(reader.ReadInteger());
  entry.frame_count = reader.ReadWord();
  entry.rendition_count = reader.ReadWord();
  entry.ladder_checksum = reader.ReadWord();
  if (reader.ReadWord() != 0) {
    ParameterWords parameter_words;
    for (uint64_t& word : parameter_words) word = reader.ReadWord();
    metadata.recipe = {.parameters = std::bit_cast<SyntheticParameters>(parameter_words)};
  }
  return entry;
}

// Returns the number of the title's trace in `traces`, from 1, and adds it if needed; 0 for none.
uint64_t InternTrace(const TitleMetadata& metadata, std::vector<PackedTrace>& traces) {
  if (!metadata.recipe || metadata.recipe->trace.empty()) return 0;
  const PackedTrace trace = metadata.recipe->trace;
  const size_t index = std::ranges::find(traces, trace.data(), &PackedTrace::data) - traces.begin();
  if (index == traces.size()) traces.push_back(trace);
  return index + 1;
}

std::vector<uint64_t> EncodeIndex(std::span<const PrecomputedTitle> titles) {
  std::vector<PackedTrace> traces;
  std::vector<uint64_t> entries{titles.size()};
  for (const PrecomputedTitle& title : titles) {
    AppendTitleFields(title.entry, entries);
    entries.push_back(title.entry.version);
    entries.push_back(InternTrace(title.entry.metadata, traces));
    entries.push_back(title.ladder_words.size());
  }
  std::vector<uint64_t> index{traces.size()};
  for (const PackedTrace trace : traces) {
    index.push_back(trace.size());
    AppendWords(trace, index);
  }
  AppendWords(entries, index);
  return index;
}

// Leaves `file_reader` at the first ladder.
Result<WordSpan> ReadVerifiedIndex(WordReader& file_reader) {
  if (file_reader.ReadWord() != kMagic) return MakeDataLossError("not a catalog file");
  if (const uint64_t version = file_reader.ReadWord(); version != kCatalogFormatVersion) {
    return MakeDataLossError("format version is {}; this release reads version {}", version,
                             kCatalogFormatVersion);
  }
  const uint64_t expected_checksum = file_reader.ReadWord();
  const WordSpan index = file_reader.ReadWords(file_reader.ReadWord());
  if (file_reader.has_failed()) return MakeDataLossError("the file ends within its index");
  if (const uint64_t checksum = ComputeWordChecksum(index); checksum != expected_checksum) {
    return MakeDataLossError("index checksum is {:016x}; expected {:016x}", checksum,
                             expected_checksum);
  }
  return index;
}

Result<TitleIndexEntry> ReadIndexEntry(WordReader& reader, std::span<const PackedTrace> traces) {
  TitleIndexEntry entry = ReadTitleFields(reader);
  entry.version = reader.ReadWord();
  const uint64_t trace_number = reader.ReadWord();
  if (reader.has_failed() || trace_number > traces.size()) {
    return MakeDataLossError("the index entry of title {} is malformed",
                             QuoteText(entry.metadata.id));
  }
  if (auto& recipe = entry.metadata.recipe) {
    if (entry.rendition_count < 1 || entry.rendition_count > kMaxSyntheticRenditionCount) {
      return MakeDataLossError("synthetic title {} has {} renditions; expected 1 to {}",
                               QuoteText(entry.metadata.id), entry.rendition_count,
                               kMaxSyntheticRenditionCount);
    }
    if (trace_number != 0) recipe->trace = traces[trace_number - 1];
    WL_RETURN_IF_ERROR(ValidateSyntheticRecipe(*recipe));
  }
  return entry;
}

}  // namespace

uint64_t ComputeTitleVersion(const TitleIndexEntry& entry) {
  std::vector<uint64_t> words;
  AppendTitleFields(entry, words);
  return std::max<uint64_t>(ComputeWordChecksum(words), 1);
}

std::vector<uint64_t> EncodeCatalog(std::span<const PrecomputedTitle> titles) {
  const std::vector<uint64_t> index = EncodeIndex(titles);
  std::vector<uint64_t> words{kMagic, kCatalogFormatVersion, ComputeWordChecksum(index),
                              index.size()};
  size_t word_count = words.size() + index.size();
  for (const PrecomputedTitle& title : titles) word_count += title.ladder_words.size();
  words.reserve(word_count);
  AppendWords(index, words);
  for (const PrecomputedTitle& title : titles) AppendWords(title.ladder_words, words);
  return words;
}

Result<std::vector<LocatedTitle>> DecodeCatalogIndex(WordSpan words, size_t file_word_count) {
  WordReader file_reader(words);
  WL_ASSIGN_OR_RETURN(const WordSpan index, ReadVerifiedIndex(file_reader));
  WordReader index_reader(index);
  std::vector<PackedTrace> traces(index_reader.ReadCount());
  for (PackedTrace& trace : traces) {
    trace = index_reader.ReadWords(index_reader.ReadWord());
    WL_RETURN_IF_ERROR(ValidatePackedTrace(trace));
  }

  std::vector<LocatedTitle> titles(index_reader.ReadCount());
  size_t offset = kCatalogHeaderWordCount + index.size();
  for (LocatedTitle& title : titles) {
    WL_ASSIGN_OR_RETURN(title.entry, ReadIndexEntry(index_reader, traces));
    title.ladder_offset = offset;
    title.ladder_word_count = index_reader.ReadWord();
    if (title.ladder_word_count > file_word_count - offset) {
      return MakeDataLossError("the file ends within title {}", QuoteText(title.entry.metadata.id));
    }
    offset += title.ladder_word_count;
  }
  if (index_reader.has_failed()) return MakeDataLossError("the index is malformed");
  return titles;
}

Result<TitleList> DecodeCatalog(WordSpan words, const std::shared_ptr<const void>& storage) {
  WL_ASSIGN_OR_RETURN(auto located_titles, DecodeCatalogIndex(words, words.size()));
  TitleList titles;
  for (auto& [entry, offset, word_count] : located_titles) {
    titles.push_back(std::make_shared<const Title>(std::move(entry),
                                                   words.subspan(offset, word_count), storage));
  }
  return titles;
}

}  // namespace wavelength
