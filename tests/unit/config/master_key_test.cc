#include "tools/config/master_key.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "runtime/base/error.h"
#include "runtime/tls/key.h"

namespace millpond::config {
namespace {

// While it lives, no file can be given a byte.
class NoRoom {
 public:
  NoRoom() {
    getrlimit(RLIMIT_FSIZE, &limit_);
    const rlimit none{0, limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &none);
  }
  ~NoRoom() {
    setrlimit(RLIMIT_FSIZE, &limit_);
    std::ignore = std::signal(SIGXFSZ, handler_);
  }

 private:
  rlimit limit_{};
  sighandler_t handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

TEST(MasterKeyFile, StaysIfItsReplacementCannotBeWritten) {
  std::string folder = testing::TempDir() + "master-key-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const MasterKeyFiles files{.file = folder + "/" + kMasterKeyFile};
  const packing::Secret first = tls::Key::generate().bytes;
  const packing::Secret second = tls::Key::generate().bytes;
  restore_master_key(files, first);
  const auto restore_with_no_room = [&] {
    const NoRoom full;
    restore_master_key(files, second);
  };

  EXPECT_THROW(restore_with_no_room(), Error);
  EXPECT_TRUE(load_master_key(files).secret == first);

  EXPECT_TRUE(tls::Key::load(restore_master_key(files, second)).bytes == first);
  EXPECT_TRUE(load_master_key(files).secret == second);
  std::filesystem::remove_all(folder);
}

// The operator keeps the key on another drive than the configuration.
class LinkedMasterKey : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder.data()), nullptr);
    for (const char* each : {"/etc", "/stick"}) std::filesystem::create_directory(folder + each);
    files.file = folder + "/etc/master.key";
    target = folder + "/stick/key";
    std::filesystem::create_symlink("../stick/key", files.file);
    tls::Key{first}.save(target);
  }
  void TearDown() override { std::filesystem::remove_all(folder); }
  void expect_only_the_target_has(const packing::Secret& key) {
    for (const auto& entry : std::filesystem::directory_iterator(folder + "/etc")) {
      EXPECT_TRUE(entry.is_symlink()) << entry.path();
    }
    EXPECT_TRUE(load_master_key(files).secret == key);
    EXPECT_TRUE(tls::Key::load(target).bytes == key);
  }

  std::string folder = testing::TempDir() + "master-key-XXXXXX";
  MasterKeyFiles files;
  std::filesystem::path target;
  const packing::Secret first = tls::Key::generate().bytes;
  const packing::Secret second = tls::Key::generate().bytes;
};

TEST_F(LinkedMasterKey, IsReplacedWhereItLies) {
  replace_master_key(files, first, second);
  expect_only_the_target_has(second);
  EXPECT_TRUE(load_master_key(files).former == first);
}

TEST_F(LinkedMasterKey, IsRestoredWhereItLies) {
  EXPECT_TRUE(tls::Key::load(restore_master_key(files, second)).bytes == first);
  expect_only_the_target_has(second);
}

TEST_F(LinkedMasterKey, IsNotRestoredWhereItsDriveMayBeUnmounted) {
  std::filesystem::remove(target);
  EXPECT_THROW(restore_master_key(files, first), Error);
  EXPECT_TRUE(std::filesystem::is_empty(target.parent_path()));
  std::ofstream(files.file).close();  // as the refusal advises
  restore_master_key(files, first);
  expect_only_the_target_has(first);
}

TEST_F(LinkedMasterKey, KeepsAFormerKeyThatWasLeftBesideTheLink) {
  tls::Key{second}.save(files.file.string() + files.former(first).extension().string());
  EXPECT_TRUE(load_master_key(files).former == second);
}

}  // namespace
}  // namespace millpond::config
