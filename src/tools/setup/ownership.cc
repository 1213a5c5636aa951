#include "tools/setup/ownership.h"

#include <grp.h>
#include <pwd.h>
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

void become_owner_of(const fs::path& folder, const fs::path& key) {
  struct stat of_folder{};
  struct stat of_key{};
  if (geteuid() != 0 || stat(folder.c_str(), &of_folder) != 0 || stat(key.c_str(), &of_key) != 0 ||
      of_folder.st_uid != of_key.st_uid || of_key.st_uid == 0) {
    return;
  }
  const passwd* user = getpwuid(of_key.st_uid);
  if (user == nullptr) return;
  const std::string name = user->pw_name;
  const gid_t group = user->pw_gid;
  give_tree_to_owner_of(key, folder);
  os::must(initgroups(name.c_str(), group), "take the groups of", name);
  os::must(setgid(group), "take the group of", name);
  os::must(setuid(of_key.st_uid), "become", name);
}

}  // namespace millpond::setup
