#include "tools/config/master_key.h"

#include <absl/strings/ascii.h>

#include "protocol/keys/keystore.h"
#include "runtime/os/files.h"
#include "runtime/tls/key.h"
#include "tools/config/secrets.h"

namespace millpond::config {
namespace {

// A link to nowhere counts, and so does whatever cannot be looked at.
bool may_exist(const std::filesystem::path& file) {
  std::error_code ignored;
  return symlink_status(file, ignored).type() != std::filesystem::file_type::not_found;
}

std::optional<packing::Secret> key_in(const std::filesystem::path& file) {
  try {
    return tls::Key::load(file).bytes;
  } catch (const Error&) {
    return std::nullopt;
  }
}

packing::Secret derive_from(const std::filesystem::path& file) {
  std::string secret = os::read_private_file(file);
  std::erase_if(secret, absl::ascii_isspace);
  if (secret.size() < 2 * sizeof(packing::Secret)) {
    throw Error(Code::kInvalid, "{} holds no key", file.string());
  }
  return keys::derive(bytes_in(secret), "master");
}

bool gives_key(const std::filesystem::path& file, const packing::Secret& key) {
  try {
    return derive_from(file) == key;
  } catch (const Error&) {
    return false;
  }
}

bool falls_back(const MasterKeyFiles& files) {
  return !files.fallback.empty() && !may_exist(files.file);
}

// At no moment is there no file.
void save_over(const std::filesystem::path& file, const packing::Secret& key) {
  const std::filesystem::path next = fmt::format("{}.new-{}", file.string(), random_word());
  tls::Key{key}.save(next);
  std::filesystem::rename(next, file);
  os::sync_parent(file);
}

std::filesystem::path former_beside(const std::filesystem::path& file, const packing::Secret& key) {
  return fmt::format("{}.former-{:016x}", file.string(), keys::fingerprint_of(key));
}

// The link may have been made after the replacement.
std::optional<packing::Secret> former_key(const MasterKeyFiles& files, const packing::Secret& key) {
  return key_in(files.former(key)).or_else([&] { return key_in(former_beside(files.file, key)); });
}

}  // namespace

std::filesystem::path MasterKeyFiles::target() const {
  std::error_code error;
  if (!is_symlink(file, error)) return file;
  const std::filesystem::path found = canonical(file, error);
  return error ? file : found;
}

std::filesystem::path MasterKeyFiles::former(const packing::Secret& key) const {
  return former_beside(target(), key);
}

void create_master_key(const MasterKeyFiles& files) {
  if (!may_exist(files.file)) tls::Key::generate().save(files.file);
}

manager::MasterKey load_master_key(const MasterKeyFiles& files) {
  const packing::Secret secret =
      falls_back(files) ? derive_from(files.fallback) : tls::Key::load(files.file).bytes;
  return {.secret = secret,
          .is_derived = !files.fallback.empty(),
          .is_on_every_machine = gives_key(files.cluster_key, secret),
          .former = former_key(files, secret)};
}

void pin_master_key(const MasterKeyFiles& files) {
  if (!falls_back(files)) return;
  const packing::Secret secret = derive_from(files.fallback);
  try {
    tls::Key{secret}.save(files.file);
  } catch (const Error&) {
    // Managers may share a folder.
    if (key_in(files.file) != secret) throw;
  }
}

std::filesystem::path restore_master_key(const MasterKeyFiles& files, const packing::Secret& key) {
  if (key_in(files.file) == key) return {};
  if (!may_exist(files.file)) {
    tls::Key{key}.save(files.file);
    return {};
  }
  const std::filesystem::path target = files.target();
  if (is_symlink(target)) {
    throw Error(Code::kNotFound,
                "{0} is a link to {1}, which cannot be reached: mount its drive. If the file is "
                "lost, run `touch {0}` and repeat this",
                target.string(), read_symlink(target).string());
  }
  std::filesystem::path former =
      fmt::format("{}.before-restore-{}", target.string(), random_word());
  std::filesystem::create_hard_link(target, former);
  save_over(target, key);
  return former;
}

void replace_master_key(const MasterKeyFiles& files, const packing::Secret& former,
                        const packing::Secret& key) {
  if (gives_key(files.cluster_key, key) || key_in(files.cluster_key) == key) {
    throw Error(Code::kInvalid, "that key comes from cluster.key, which every machine has");
  }
  restore_master_key({.file = files.former(key)}, former);
  if (key_in(files.file) != former) {
    restore_master_key(files, key);
  } else {
    save_over(files.target(), key);
  }
}

}  // namespace millpond::config
