#pragma once

#include "media/title_files.h"
#include "replication/origin_titles.h"
#include "replication/replica.h"

namespace wavelength {

// Has only title version 1, whose two renditions are files of `directory`. It expects the contents
// that they have at its construction.
class FakeOriginTitles final : public OriginTitles {
 public:
  explicit FakeOriginTitles(const std::filesystem::path& directory) {
    for (const int rendition : {0, 1}) {
      const std::filesystem::path path = directory / GetRenditionFileName(rendition);
      const bool is_present = exists(path);
      pb::TitleFile expected = is_present ? DescribeTitleFile(path).value() : pb::TitleFile();
      expected.set_name(path.filename());
      const auto& file = files_.files.emplace_back(std::make_shared<ReplicaFile>(path, expected));
      if (is_present) file->VerifyContents().value();
    }
  }

  std::shared_ptr<const Title> FindTitle(uint64_t version) const override {
    return version == title_->version() ? title_ : nullptr;
  }
  std::shared_ptr<ReplicaFile> FindFile(uint64_t, std::string_view name) const override {
    return files_.FindFile(name);
  }
  std::shared_ptr<ReplicaFile> DrawMediaFile() const override { return files_.files.front(); }
  void SetRangeLoader(BackgroundReadGate::RangeLoader) override {}
  ReplicaStatistics GetStatistics() const override { return {}; }
  void SetUnreservedEgress(Rate) override {}
  void AddRoutes(HttpRouter&, RevocationCheck) override {}

 private:
  Replica files_;
  std::shared_ptr<const Title> title_ = std::make_shared<Title>(
      TitleIndexEntry{.version = 1, .rendition_count = 2}, WordSpan(), nullptr);
};

}  // namespace wavelength
