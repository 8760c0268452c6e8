#include "protocol/key_tree.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(KeyTreeTest, SubtreeYieldsOnlyTheKeysBelowIt) {
  const KeyTree root = KeyTree::Generate();
  const std::vector paths{std::string(kOriginKeyPath), FormatOriginKeyPath("origin-1")};
  const KeyTree origin = KeyTree::Parse(root.Restrict(paths).Format()).value();
  const std::string read_path = FormatReadKeyPath("relay-0");
  EXPECT_EQ(origin.FindKey(read_path).value(), root.FindKey(read_path));
  EXPECT_NE(origin.FindKey(read_path), root.FindKey(FormatReadKeyPath("relay-1")));
  for (const std::string_view path : {kRootKeyPath, kStreamKeyPath, kNodeKeyPath}) {
    EXPECT_FALSE(origin.FindKey(path));
  }
  EXPECT_FALSE(origin.FindKey(FormatOriginKeyPath("origin-10")));
  EXPECT_TRUE(origin.Restrict(std::vector{std::string(kStreamKeyPath)}).IsEmpty());
}

TEST(KeyTreeTest, FlatSecretIsEveryKeyUntilItIsRestricted) {
  const std::string secret = "a secret of two\nlines";
  const KeyTree flat = KeyTree::Parse(secret).value();
  EXPECT_EQ(flat.FindKey(kProbeKeyPath), secret);
  const KeyTree retired =
      KeyTree::Parse(flat.Restrict(std::vector{std::string(kStreamKeyPath)}).Format()).value();
  EXPECT_EQ(retired.FindKey(kStreamKeyPath), secret);
  EXPECT_FALSE(retired.FindKey(kProbeKeyPath));
}

TEST(KeyTreeTest, TruncatedFileIsRefused) {
  const std::string text = KeyTree::Generate().Format();
  // Shorter text is not a valid secret of any kind.
  for (size_t size = 16; size < text.size() - 1; ++size) {
    EXPECT_FALSE(KeyTree::Parse(text.substr(0, size))) << size;
  }
}

}  // namespace
}  // namespace wavelength
