#include "tools/config/master_key.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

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

}  // namespace
}  // namespace millpond::config
