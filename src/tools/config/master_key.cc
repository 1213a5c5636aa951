#include "tools/config/master_key.h"

#include <absl/strings/ascii.h>

#include "protocol/keys/secret.h"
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

bool holds_key(const std::filesystem::path& file, const packing::Secret& key) {
  try {
    return tls::Key::load(file).bytes == key;
  } catch (const Error&) {
    return false;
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

}  // namespace

void create_master_key(const MasterKeyFiles& files) {
  if (!may_exist(files.file)) tls::Key::generate().save(files.file);
}

manager::MasterKey load_master_key(const MasterKeyFiles& files) {
  const packing::Secret secret =
      falls_back(files) ? derive_from(files.fallback) : tls::Key::load(files.file).bytes;
  return {.secret = secret,
          .is_derived = !files.fallback.empty(),
          .is_on_every_machine = gives_key(files.cluster_key, secret)};
}

void pin_master_key(const MasterKeyFiles& files) {
  if (!falls_back(files)) return;
  const packing::Secret secret = derive_from(files.fallback);
  try {
    tls::Key{secret}.save(files.file);
  } catch (const Error&) {
    // Managers may share a folder.
    if (!holds_key(files.file, secret)) throw;
  }
}

std::filesystem::path restore_master_key(const MasterKeyFiles& files, const packing::Secret& key) {
  if (holds_key(files.file, key)) return {};
  std::filesystem::path former;
  if (may_exist(files.file)) {
    former = fmt::format("{}.before-restore-{}", files.file.string(), random_word());
    std::filesystem::rename(files.file, former);
  }
  tls::Key{key}.save(files.file);
  return former;
}

}  // namespace millpond::config
