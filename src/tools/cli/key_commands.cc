#include <unistd.h>

#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"
#include "tools/bucket/s3.h"
#include "tools/cli/bucket_commands.h"
#include "tools/cli/commands.h"
#include "tools/setup/ownership.h"

namespace millpond::cli {
namespace {

using manager::MasterKey;
using HeldKey = std::optional<MasterKey>;

pb::MasterKeyCheck naming_key(const keys::Secret& key) {
  pb::MasterKeyCheck request;
  request.set_master(keys::fingerprint_of(key));
  return request;
}

bool lists_key(const auto& fingerprints, const keys::Secret& key) {
  return std::ranges::count(fingerprints, keys::fingerprint_of(key)) != 0;
}

MasterKey own_master_key(const config::Config& config) {
  try {
    return config::load_master_key(config.master_key);
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    throw Error(error.code(), "{}. Only managers' machines have the recovery key", error.what());
  }
}

std::string store_key(const config::Config& config,
                      const std::function<config::MasterKeyChange(const HeldKey&)>& decide) {
  return config::change_master_key(
      config.master_key, decide,
      std::bind_front(setup::give_tree_to_owner_of, config.file.parent_path()));
}

void print_key(const keys::Secret& key) {
  fmt::print("{}\n", tls::Key{key}.hex());
  if (std::fflush(stdout) != 0) throw Error(Code::kIo, "cannot write the key to standard output");
  fsync(STDOUT_FILENO);
}

void show_key(Context& context) {
  MasterKey key = own_master_key(context.config());
  pb::MasterKeyCheck check;
  try {
    check = context.call(keys::kCheckMasterKey, naming_key(key.secret));
  } catch (const Error& error) {
    if (error.code() != Code::kNoKey || !key.previous) throw;
    key.secret = *key.previous;
    check = context.call(keys::kCheckMasterKey, naming_key(key.secret));
  }
  print_key(key.secret);
  if (check.master() == 0) return;
  (check = naming_key(key.secret)).set_shown(true);
  context.call(keys::kCheckMasterKey, check);
}

// A key that the cluster does not know may be another's, and is not destroyed.
config::MasterKeyChange change_to(const keys::Secret& key, const pb::MasterKeyCheck& check,
                                  const HeldKey& held) {
  config::MasterKeyChange change{.wanted = {key}, .destroys_former = held.has_value()};
  if (!held) return change;
  for (const keys::Secret& other : {held->secret, held->previous.value_or(key)}) {
    if (other == key || lists_key(check.retired(), other)) continue;
    if (lists_key(check.needed(), other) && !change.wanted.previous) {
      change.wanted.previous = other;
    } else {
      change.destroys_former = false;
    }
  }
  return change;
}

void restore_key(Context& context, const std::string& file) {
  const config::Config& config = context.config();
  const keys::Secret key = read_recovery_key(file);
  const pb::MasterKeyCheck check = context.call(keys::kCheckMasterKey, naming_key(key));
  const std::string former = store_key(config, std::bind_front(change_to, key, check));
  if (!former.empty()) fmt::print(stderr, "The former key is kept as {}.\n", former);
  fmt::print(stderr, "{} holds the master key. A running manager takes it within seconds.\n",
             config.master_key.name());
}

// The operator has the new key, and it is stored beside the old one, before anything needs it.
keys::Secret begin_rotation(Context& context, const keys::Secret& present) {
  context.call(keys::kCheckMasterKey, naming_key(present));
  // This changes nothing, and is refused if a change would be.
  context.call(keys::kRotateMasterKey, naming_key(present));
  const keys::Secret fresh = tls::Key::generate().bytes;
  store_key(context.config(), [&](const HeldKey& held) {
    if (!held || held->secret != present || held->previous) {
      throw Error(Code::kBusy, "another command is changing the master key");
    }
    return config::MasterKeyChange{{.secret = fresh, .previous = present}, true};
  });
  return fresh;
}

void rotate_key(Context& context) {
  const config::Config& config = context.config();
  const MasterKey held = own_master_key(config);
  if (held.previous) fmt::print(stderr, "Finishing a change that was begun earlier.\n");
  const keys::Secret key = held.previous ? held.secret : begin_rotation(context, held.secret);
  context.note_effect();
  print_key(key);
  pb::MasterKeyCheck request = naming_key(key);
  request.set_shown(true);
  const pb::MasterKeyCheck done = context.call(keys::kRotateMasterKey, request);
  // The former key stays until the bucket needs it no more.
  if (const auto former = own_master_key(config).previous; former && config.backup) {
    bucket::Repository(bucket::open_s3(*config.backup)).rotate(*former, key);
  }
  store_key(config, std::bind_front(change_to, key, done));
  if (own_master_key(config).previous) {
    throw Error(Code::kBusy, "some keys may still need the former master key: run this again");
  }
  fmt::print(stderr, "That is the new recovery key. Keep it, and destroy the old one.\n");
  if (!config.master_key.vault && config.managers.size() > 1) {
    fmt::print(stderr, "Give it to `millpond key restore` on the other managers' machines.\n");
  }
}

}  // namespace

void add_key_commands(CLI::App& app, Context& context) {
  CLI::App& family =
      add_family(app, "key", "Save, restore and change the key to all encrypted data");
  add_command(family, "show", "Print the recovery key, on a manager's machine",
              {"key show > recovery.key"})
      .callback([&] { show_key(context); });

  add_command(family, "rotate", "Change the master key, and print the new recovery key",
              {"key rotate > new-recovery.key"})
      .callback([&] { rotate_key(context); });

  auto& file = context.make<std::string>() = "-";
  CLI::App& restore =
      add_command(family, "restore", "Give this machine's manager the master key again",
                  {"key restore recovery.key"});
  restore.add_option("FILE", file, "The recovery key; by default standard input")->type_name("");
  restore.callback([&] { restore_key(context, file); });
}

}  // namespace millpond::cli
