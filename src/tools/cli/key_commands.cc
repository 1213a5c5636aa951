#include <unistd.h>

#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "tools/cli/bucket_commands.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/setup/ownership.h"

namespace millpond::cli {
namespace {

pb::MasterKeyCheck check_master_key(Context& context, const tls::Key& key, bool was_shown = false) {
  pb::MasterKeyCheck request;
  request.set_master(keys::fingerprint_of(key.bytes));
  request.set_shown(was_shown);
  return context.call(keys::kCheckMasterKey, request);
}

manager::MasterKey own_master_key(const config::Config& config) {
  try {
    return config::load_master_key(config.master_key);
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    throw Error(error.code(), "{}. Only managers' machines have the recovery key", error.what());
  }
}

struct KeyInUse {
  tls::Key key;
  pb::MasterKeyCheck found;
};

// Until every manager has a new master key, that is the former one. The cluster may change to the
// new one between two questions.
KeyInUse key_in_use(Context& context, const manager::MasterKey& own,
                    pb::MasterKeyCheck question = {}) {
  const auto ask_about = [&](const keys::Secret& key) {
    question.set_master(keys::fingerprint_of(key));
    return KeyInUse{{key}, context.call(keys::kCheckMasterKey, question)};
  };
  if (own.former) {
    for (const keys::Secret& key : {own.secret, *own.former}) {
      try {
        return ask_about(key);
      } catch (const Error& error) {
        if (error.code() != Code::kNoKey) throw;
      }
    }
  }
  return ask_about(own.secret);
}

void show_key(Context& context) {
  const manager::MasterKey own = own_master_key(context.config());
  const auto [key, found] = key_in_use(context, own);
  const bool is_in_use = found.master() != 0;
  if (!is_in_use && own.is_on_every_machine) {
    throw Error(Code::kNoKey,
                "the cluster has no recovery key yet: make one with `openssl rand -hex 32`, and "
                "give it to `millpond key restore` on every manager's machine");
  }
  fmt::print("{}\n", key.hex());
  flush_output();
  // Terminals and pipes have nothing to sync.
  if (fsync(STDOUT_FILENO) != 0 && errno != EINVAL) os::must(-1, "sync", "the recovery key");
  if (is_in_use && key.bytes == own.secret) check_master_key(context, key, true);
}

void restore_key(Context& context, const std::string& file) {
  const config::Config& config = context.config();
  const tls::Key key{read_recovery_key(file)};
  check_master_key(context, key);
  const std::filesystem::path former = config::restore_master_key(config.master_key, key.bytes);
  setup::give_tree_to_owner_of(config.file.parent_path(), config.master_key.target());
  if (!former.empty()) fmt::print(stderr, "The former file is kept as {}.\n", former.string());
  fmt::print(stderr, "{} holds the master key. A running manager takes it within seconds.\n",
             config.master_key.file.string());
}

void replace_key(Context& context, const std::string& file) {
  const config::Config& config = context.config();
  if (!std::filesystem::is_regular_file(file)) {
    throw Error(Code::kInvalid,
                "{} is not a file: the new recovery key must be in one, for you to keep", file);
  }
  const auto key = tls::Key::from_hex(os::read_file(file));
  pb::MasterKeyCheck question;
  question.set_asks_for_tenants(true);
  const auto [present, found] = key_in_use(context, own_master_key(config), question);
  if (found.master() == 0) {
    throw Error(Code::kInvalid,
                "the cluster has no keys yet: `millpond status` says what it waits for");
  }
  if (found.is_second() != (key.bytes == present.bytes)) {
    throw Error(Code::kInvalid, "{}",
                found.is_second()
                    ? "the master key has been replaced already, which can be done only once"
                    : "that is the present master key");
  }
  if (!found.is_second() && found.has_tenants()) {
    throw Error(Code::kInvalid,
                "the master key cannot be replaced once there are tenants, since the former would "
                "still open their data. Only erased tenants do not count");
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
  CLI::App& family = add_family(app, "key", "Save and restore the key to all encrypted data");
  add_command(family, "show", "Print the recovery key, on a manager's machine",
              {"key show > recovery.key"})
      .callback([&] { show_key(context); });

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
