#include "protocol/tokens.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// Every text that differs from `text` in one character, and every prefix of it.
std::vector<std::string> ListCorruptions(const std::string& text) {
  std::vector<std::string> corruptions{text + '0'};
  for (size_t i = 0; i < text.size(); ++i) {
    corruptions.push_back(text.substr(0, i));
    corruptions.push_back(text);
    corruptions.back()[i] = text[i] == '1' ? '2' : '1';
  }
  return corruptions;
}

TEST(TokensTest, StreamIdNeedsItsSignature) {
  const Signer signer("secret");
  const std::string text = SignStreamId(signer, 0xfedc'ba98'7654'3210);
  EXPECT_EQ(VerifyStreamId(signer, text), 0xfedc'ba98'7654'3210);
  EXPECT_FALSE(VerifyStreamId(Signer("other"), text));
  for (const auto& corrupt : ListCorruptions(text)) EXPECT_FALSE(VerifyStreamId(signer, corrupt));
}

TEST(TokensTest, SignsWithTheFirstSecretAndAcceptsAll) {
  const Signer signer(std::vector<std::string>{"current", "next", "previous"});
  EXPECT_EQ(SignStreamId(signer, 1), SignStreamId(Signer("current"), 1));
  EXPECT_EQ(VerifyStreamId(signer, SignStreamId(Signer("previous"), 1)), 1);
  EXPECT_FALSE(VerifyStreamId(signer, SignStreamId(Signer("other"), 1)));
}

TEST(TokensTest, MediaTokenIsValidForOneRelay) {
  const Signer signer("secret");
  const std::string text = SignMediaToken(signer, {7, 8, 9s}, "relay-0");
  const MediaToken token = VerifyMediaToken(signer, text, "relay-0").value();
  EXPECT_EQ(std::tuple(token.stream_id, token.generation, token.expiry), std::tuple(7U, 8U, 9s));
  EXPECT_FALSE(VerifyMediaToken(signer, text, "relay-1"));
  for (const auto& corrupt : ListCorruptions(text)) {
    EXPECT_FALSE(VerifyMediaToken(signer, corrupt, "relay-0"));
  }
}

TEST(TokensTest, MediaTokenSignsItsTerritory) {
  const Signer signer("secret");
  const std::string text = SignMediaToken(signer, {7, 8, 9s, "de"}, "relay-0");
  EXPECT_EQ(VerifyMediaToken(signer, text, "relay-0").value().territory, "de");
  for (const char* territory : {"", "d", "fr"})
    EXPECT_FALSE(VerifyMediaToken(signer, text.substr(0, text.size() - 2) + territory, "relay-0"));
}

TEST(TokensTest, EntitlementTokenSignsItsTitles) {
  const Signer signer("secret");
  const std::vector<std::string> title_ids{"film.2", "Été"};
  const std::string text = SignEntitlementToken(signer, title_ids, "urn:a.b", 100s);
  EXPECT_EQ(VerifyViewerToken(signer, text)->viewer, "urn:a.b");
  EXPECT_EQ(VerifyViewerToken(signer, text)->title_ids, title_ids);
  EXPECT_FALSE(VerifyViewerToken(signer, text.substr(text.find(':') + 1)));
  for (const auto& corrupt : ListCorruptions(text))
    EXPECT_FALSE(VerifyViewerToken(signer, corrupt));
  // A viewer's name cannot pose as a list of titles.
  EXPECT_EQ(VerifyViewerToken(signer, SignViewerToken(signer, "film:a", 100s))->title_ids,
            std::nullopt);
}

TEST(TokensTest, ViewerTokenSignsViewerAndExpiry) {
  const Signer signer("secret");
  const std::string text = SignViewerToken(signer, "a.b@example.org", 100s);
  EXPECT_EQ(VerifyViewerToken(signer, text)->viewer, "a.b@example.org");
  EXPECT_EQ(VerifyViewerToken(signer, text)->expiry, 100s);
  EXPECT_FALSE(VerifyViewerToken(signer, SignViewerToken(signer, "\xe9", 100s)));
  for (const auto& corrupt : ListCorruptions(text)) {
    EXPECT_FALSE(VerifyViewerToken(signer, corrupt));
  }
}

}  // namespace
}  // namespace wavelength
