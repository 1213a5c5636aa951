#include "protocol/keys/keystore.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace millpond::keys {
namespace {

constexpr Secret kMaster{1, 2, 3};

// A manager makes it again, and compares its digest with the metadata's.
TEST(KeystoreTest, TheFirstNeverChanges) {
  EXPECT_EQ(absl::BytesToHexString(first_keystore(kMaster)),
            "0a3311b15f22939f7cefe61a28"
            "8f34f977a31b45173ceb823d41cbc4fde1dab1275d2bcbdf99a0fe6bd2d1cf8765e5fc981cb846a9");
}

TEST(KeystoreTest, OnlyItsMasterKeyOpensIt) {
  const TenantKeys tenants{{0, Secret{4}}, {9, Secret{5}}};
  const std::string keystore = wrap_keys(kMaster, tenants);
  EXPECT_EQ(unwrap_keys(kMaster, keystore), tenants);
  EXPECT_TRUE(unwrap_keys(Secret{1, 2, 4}, keystore).empty());
}

TEST(KeystoreTest, NoChangeToItGivesAWrongKey) {
  const TenantKeys tenants{{9, Secret{5}}};
  const std::string keystore = wrap_keys(kMaster, tenants);
  for (size_t bit = 0; bit < 8 * keystore.size(); ++bit) {
    std::string changed = keystore;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    const TenantKeys opened = unwrap_keys(kMaster, changed);
    EXPECT_TRUE(opened.empty() || opened == tenants) << bit;
    EXPECT_TRUE(unwrap_keys(kMaster, keystore.substr(0, bit / 8)).empty());
  }
}

}  // namespace
}  // namespace millpond::keys
