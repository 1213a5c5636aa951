#include "tools/setup/ownership.h"

#include <sys/stat.h>
#include <unistd.h>

#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"

namespace millpond::setup {

namespace fs = std::filesystem;

void give_tree_to_owner_of(const fs::path& model, const fs::path& tree) {
  struct stat status{};
  os::must(stat(model.c_str(), &status), "examine", model.string());
  if (geteuid() != 0 || status.st_uid == 0 || !fs::exists(tree)) return;
  if (fs::is_directory(fs::symlink_status(tree))) {
    for (const fs::directory_entry& entry : fs::directory_iterator(tree))
      give_tree_to_owner_of(model, entry);
  }
  os::must(lchown(tree.c_str(), status.st_uid, status.st_gid), "change the owner of",
           tree.string());
  const fs::file_status kind = fs::symlink_status(tree);
  if (fs::is_directory(kind) || fs::is_regular_file(kind)) os::sync_file(tree);
}

}  // namespace millpond::setup
