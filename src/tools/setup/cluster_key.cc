#include "tools/setup/cluster_key.h"

#include <unistd.h>

#include <cstdio>

#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "tools/setup/ownership.h"

namespace millpond::setup {
namespace {

// Says which key is the new one, on the machine where the change is made.
std::filesystem::path note_of_new_key(const config::Config& config) {
  return config.key_file + ".changing";
}

// Among `keys`: the one that the latest `add` on this machine has made.
std::vector<tls::Key>::iterator find_new_key(const config::Config& config,
                                             std::vector<tls::Key>& keys) {
  const std::filesystem::path note = note_of_new_key(config);
  const auto found =
      std::ranges::find(keys, exists(note) ? os::read_file(note) : "", &tls::Key::fingerprint);
  if (found != keys.end()) return found;
  throw Error(Code::kInvalid,
              "no change of the cluster's key is under way on this machine: `millpond "
              "cluster-key add` begins one");
}

void save_keys(const config::Config& config, const std::vector<tls::Key>& keys) {
  std::string text;
  for (const tls::Key& key : keys) text += key.hex() + "\n";
  replace_cluster_keys(config, text);
}

}  // namespace

void replace_secret(const std::filesystem::path& file, const std::string& text) {
  const std::filesystem::path draft = file.string() + ".new";
  // If that fails, so does the write, which names the cause.
  ::unlink(draft.c_str());
  os::write_private_file(draft, text);
  give_tree_to_owner_of(file.parent_path(), draft);
  os::must(std::rename(draft.c_str(), file.c_str()), "replace", file.native());
  os::sync_parent(file);
}

void replace_cluster_keys(const config::Config& config, const std::string& text) {
  const bool runs_manager =
      std::ranges::count(config.managers, config.machine, &config::Manager::name) != 0;
  const bool has_master_key = runs_manager || exists(config.master_key.file);
  const bool changes =
      !std::filesystem::exists(config.key_file) || os::read_file(config.key_file) != text;
  if (changes && has_master_key && config::load_master_key(config.master_key).is_on_every_machine) {
    throw Error(Code::kInvalid,
                "the master key comes from the cluster's key, whose old copies would go on giving "
                "it. First replace the master key, with `millpond key replace`");
  }
  replace_secret(config.key_file, text);
  // Each keeps its serial, so that one which was revoked stays so.
  for (const auto& [host, file] : config.credential_files) {
    if (!std::filesystem::exists(file)) continue;
    const rpc::Identity holder = tls::Credential::load(file).holder;
    replace_secret(file,
                   tls::Credential::issue(tls::Key::load_all(config.key_file), holder).text());
  }
}

// The key of an unfinished change may have been stolen since, so it never serves as the new one.
void add_cluster_key(const config::Config& config) {
  std::vector<tls::Key> keys = tls::Key::load_all(config.key_file);
  keys.push_back(tls::Key::generate());
  replace_secret(note_of_new_key(config), keys.back().fingerprint());
  save_keys(config, keys);
}

void use_new_cluster_key(const config::Config& config) {
  std::vector<tls::Key> keys = tls::Key::load_all(config.key_file);
  std::iter_swap(keys.begin(), find_new_key(config, keys));
  save_keys(config, keys);
}

void drop_old_cluster_key(const config::Config& config) {
  std::vector<tls::Key> keys = tls::Key::load_all(config.key_file);
  if (keys.size() == 1 && !exists(note_of_new_key(config))) return;
  if (find_new_key(config, keys) != keys.begin()) {
    throw Error(Code::kInvalid,
                "the old key is still in use: run `millpond cluster-key use` first");
  }
  save_keys(config, {keys.front()});
  std::filesystem::remove(note_of_new_key(config));
}

}  // namespace millpond::setup
