#pragma once

#include <gmock/gmock.h>

#include <boost/algorithm/string.hpp>

#include "base/child_process.h"
#include "base/file.h"
#include "catalog/catalog_file.h"
#include "ingest/title_builder.h"
#include "media/title_files.h"
#include "media/ts_frame_parser.h"

namespace wavelength {

// Generates sources with FFmpeg in a temporary directory, and builds a title in its "title".
class MediaFixture : public testing::Test {
 protected:
  // Returns both outputs of `script`. In it, `generate` is a quiet ffmpeg, $V and $A are 4 s test
  // sources, and `generate_base` writes base.mp4 from them.
  std::string RunScript(const std::string& script) const {
    const std::string prelude = R"(set -e; cd "$0"
        V='-f lavfi -i testsrc2=s=160x90:r=25:d=4'; A='-f lavfi -i sine=r=48000:d=4'
        generate() { ffmpeg -v error -y "$@"; }
        generate_base() { generate $V $A -c:v libx264 -g 25 -bf 2 -c:a aac base.mp4; }
    )";
    return RunProcess({.arguments = {"bash", "-c", prelude + script, GetPath("")}}).value();
  }

  std::filesystem::path GetPath(std::string_view name) const { return directory_.path() / name; }

  // Several files are a ladder.
  Result<std::shared_ptr<const Title>> BuildTitle(std::initializer_list<std::string_view> names) {
    IngestInputs inputs{.is_ladder = names.size() > 1};
    for (const std::string_view name : names) inputs.paths.push_back(GetPath(name));
    WL_RETURN_IF_ERROR(RemoveRecursively(GetPath("title")));
    WL_RETURN_IF_ERROR(CreateDirectories(GetPath("title")));
    warnings_.clear();
    const IngestObserver observer{
        .report_warning = [this](std::string_view message) { warnings_.emplace_back(message); }};
    WL_RETURN_IF_ERROR(
        BuildTitleFiles(ListIngestJobs(inputs)->jobs.at(0), {}, GetPath("title"), observer));
    return OpenCatalogDirectory(GetPath("title")).value().at(0);
  }

  std::string ReadRendition(int rendition) const {
    return ReadFile(GetPath("title") / GetRenditionFileName(rendition)).value();
  }

  // One value for each packet, frame or stream of the top rendition.
  std::vector<std::string> ProbeValues(std::string_view streams, std::string_view entries) const {
    const std::string text = RunScript(fmt::format(
        "ffprobe -v error -select_streams {} -show_entries {} -of default=nw=1:nk=1 title/{}",
        streams, entries, GetRenditionFileName(0)));
    std::vector<std::string> values;
    return boost::split(values, boost::trim_copy(text), boost::is_any_of("\n"));
  }

  static std::vector<ParsedFrame> ParseFrames(std::string_view data, size_t chunk_size = 1000) {
    TsFrameParser parser;
    std::vector<ParsedFrame> frames;
    for (size_t offset = 0; offset < data.size(); offset += chunk_size) {
      std::span input = std::as_bytes(std::span(data.substr(offset, chunk_size)));
      while (const auto frame = parser.ParseNext(input)) frames.push_back(*frame);
    }
    frames.push_back(parser.Finish().value());
    return frames;
  }

  std::vector<std::string> warnings_;  // Of the latest BuildTitle.

 private:
  TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
};

}  // namespace wavelength
