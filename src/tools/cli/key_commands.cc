#include <unistd.h>

#include "protocol/cluster/level.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"
<<<<<<< HEAD
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
||||||| 47984c8f
#include "runtime/os/files.h"
=======
#include "tools/bucket/s3.h"
#include "tools/cli/bucket_commands.h"
>>>>>>> theirs
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/setup/ownership.h"

namespace millpond::cli {
namespace {

<<<<<<< HEAD
pb::MasterKeyCheck check_master_key(Context& context, const tls::Key& key, bool was_shown = false) {
||||||| 47984c8f
// False if the cluster has no keys yet. Throws if it has another master key.
bool check_master_key(Context& context, const tls::Key& key, bool was_shown = false) {
=======
using manager::MasterKey;
using HeldKey = std::optional<MasterKey>;

pb::MasterKeyCheck naming_key(const keys::Secret& key) {
>>>>>>> theirs
  pb::MasterKeyCheck request;
<<<<<<< HEAD
  request.set_master(keys::fingerprint_of(key.bytes));
  request.set_shown(was_shown);
  return context.call(keys::kCheckMasterKey, request);
||||||| 47984c8f
  request.set_master(keys::fingerprint_of(key.bytes));
  request.set_shown(was_shown);
  return context.call(keys::kCheckMasterKey, request).master() != 0;
=======
  request.set_master(keys::fingerprint_of(key));
  return request;
>>>>>>> theirs
}

<<<<<<< HEAD
manager::MasterKey own_master_key(const config::Config& config) {
||||||| 47984c8f
tls::Key own_master_key(const config::Config& config) {
=======
bool lists_key(const auto& fingerprints, const keys::Secret& key) {
  return std::ranges::count(fingerprints, keys::fingerprint_of(key)) != 0;
}

MasterKey own_master_key(const config::Config& config) {
>>>>>>> theirs
  try {
    return config::load_master_key(config.master_key);
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    throw Error(error.code(), "{}. Only managers' machines have the recovery key", error.what());
  }
}

<<<<<<< HEAD
// Until every manager has a new master key, that is the former one.
tls::Key key_in_use(Context& context, const manager::MasterKey& own) {
  try {
    if (own.former) check_master_key(context, {own.secret});
  } catch (const Error& error) {
    if (error.code() != Code::kNoKey) throw;
    return {own.former.value()};
  }
  return {own.secret};
||||||| 47984c8f
=======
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
>>>>>>> theirs
}

void show_key(Context& context) {
<<<<<<< HEAD
  const manager::MasterKey own = own_master_key(context.config());
  const tls::Key key = key_in_use(context, own);
  const bool is_in_use = check_master_key(context, key).master() != 0;
  if (!is_in_use && own.is_on_every_machine) {
    throw Error(Code::kNoKey,
                "the cluster has no recovery key yet: make one with `openssl rand -hex 32`, and "
                "give it to `millpond key restore` on every manager's machine");
  }
  fmt::print("{}\n", key.hex());
  flush_output();
  // Terminals and pipes have nothing to sync.
  if (fsync(STDOUT_FILENO) != 0 && errno != EINVAL) os::must(-1, "sync", "the recovery key");
  if (is_in_use) check_master_key(context, key, true);
||||||| 47984c8f
  const tls::Key key = own_master_key(context.config());
  const bool is_in_use = check_master_key(context, key);
  fmt::print("{}\n", key.hex());
  if (is_in_use && std::fflush(stdout) == 0) check_master_key(context, key, true);
=======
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
>>>>>>> theirs
}

void restore_key(Context& context, const std::string& file) {
  const config::Config& config = context.config();
<<<<<<< HEAD
  if (file == "-" && isatty(STDIN_FILENO) == 1) {
    fmt::print(stderr, "Type the recovery key, then Enter and Ctrl-D.\n");
  }
  const auto key =
      tls::Key::from_hex(file == "-" ? os::read_standard_input() : os::read_file(file));
  check_master_key(context, key);
  const std::filesystem::path former = config::restore_master_key(config.master_key, key.bytes);
  setup::give_tree_to_owner_of(config.file.parent_path(), config.master_key.target());
  if (!former.empty()) fmt::print(stderr, "The former file is kept as {}.\n", former.string());
||||||| 47984c8f
  if (file == "-" && isatty(STDIN_FILENO) == 1) {
    fmt::print(stderr, "Type the recovery key, then Enter and Ctrl-D.\n");
  }
  const auto key =
      tls::Key::from_hex(file == "-" ? os::read_standard_input() : os::read_file(file));
  check_master_key(context, key);
  const std::filesystem::path former = config::restore_master_key(config.master_key, key.bytes);
  setup::give_tree_to_owner_of(config.file.parent_path(), config.master_key.file);
  if (!former.empty()) fmt::print(stderr, "The former file is kept as {}.\n", former.string());
=======
  const keys::Secret key = read_recovery_key(file);
  const pb::MasterKeyCheck check = context.call(keys::kCheckMasterKey, naming_key(key));
  const std::string former = store_key(config, std::bind_front(change_to, key, check));
  if (!former.empty()) fmt::print(stderr, "The former key is kept as {}.\n", former);
>>>>>>> theirs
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

void replace_key(Context& context, const std::string& file) {
  const config::Config& config = context.config();
  if (!std::filesystem::is_regular_file(file)) {
    throw Error(Code::kInvalid,
                "{} is not a file: the new recovery key must be in one, for you to keep", file);
  }
  const auto key = tls::Key::from_hex(os::read_file(file));
  const tls::Key present = key_in_use(context, own_master_key(config));
  const pb::MasterKeyCheck found = check_master_key(context, present);
  if (found.master() == 0 || context.call(admin::kStatus, {}).level() < cluster::kSecondKeyLevel) {
    throw Error(Code::kInvalid,
                "finish the upgrade first: `millpond status` says what it waits for");
  }
  if (found.is_second() != (key.bytes == present.bytes)) {
    throw Error(Code::kInvalid, "{}",
                found.is_second()
                    ? "the master key has been replaced already, which can be done only once"
                    : "that is the present master key");
  }
  if (!found.is_second()) config::replace_master_key(config.master_key, present.bytes, key.bytes);
  for (const std::filesystem::path& each :
       {config.master_key.former(key.bytes), config.master_key.target()}) {
    setup::give_tree_to_owner_of(config.key_file, each);
  }
  fmt::print(stderr,
             "{} holds the new master key, which is used once every manager has it.\n"
             "Keep {} outside the cluster: it is the new recovery key. Keep the former one too.\n",
             config.master_key.file.string(), file);
}

void pin_key(const config::Config& config) {
  if (config.master_key.fallback.empty()) return;
  config::pin_master_key(config.master_key);
  setup::give_tree_to_owner_of(config.key_file, config.master_key.file);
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

  CLI::App& replace = add_command(
      family, "replace", "Replace a master key that others may have, on each manager's machine",
      {"key replace new-recovery.key"});
  add_operand(replace, "FILE", file, "The new recovery key, from `openssl rand -hex 32`");
  replace.callback([&] { replace_key(context, file); });

  add_command(family, "pin", "Give a derived master key its own file, as a manager's start does",
              {"key pin"})
      .callback([&] { pin_key(context.config()); });
}

}  // namespace millpond::cli
