#include "catalog/track_labels.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

TEST(TrackLabelsTest, LanguagesAreValidAndNamesUnique) {
  const std::vector<std::string> tags{"eng", "en",    "eng-x-ad", "ger", "pt-BR",
                                      "und", "und-2", "\"<\n",    ""};
  std::vector<std::string> texts;
  for (const TrackLabel& label : MakeTrackLabels(tags))
    texts.push_back(label.language + ":" + label.name);
  EXPECT_THAT(texts, testing::ElementsAre("en:English", "en:English 2", "en:English (description)",
                                          "de:Deutsch", "pt-BR:português (Brasil)",
                                          "und:Undetermined", "und:Undetermined 2",
                                          "und:Undetermined 3", "und:Undetermined 4"));
}

}  // namespace
}  // namespace wavelength
