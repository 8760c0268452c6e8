#pragma once

#include "replication/origin_titles.h"

namespace wavelength {

// Has only title version 1, whose two renditions are files of `directory`.
class FakeOriginTitles final : public OriginTitles {
 public:
  explicit FakeOriginTitles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::shared_ptr<const Title> FindTitle(uint64_t version) const override {
    return version == title_->version() ? title_ : nullptr;
  }
  std::filesystem::path GetTitleDirectory(uint64_t) const override { return directory_; }
  void SetUnreservedEgress(Rate) override {}
  void AddRoutes(HttpRouter&) override {}

 private:
  std::filesystem::path directory_;
  std::shared_ptr<const Title> title_ = std::make_shared<Title>(
      TitleIndexEntry{.version = 1, .rendition_count = 2}, WordSpan(), nullptr);
};

}  // namespace wavelength
