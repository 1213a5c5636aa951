#include "tools/config/master_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "protocol/keys/keystore.h"
#include "runtime/os/files.h"
#include "runtime/process/lock.h"
#include "runtime/tls/key.h"
#include "tools/config/secrets.h"

namespace millpond::config {
namespace {

using manager::MasterKey;

// A link to nowhere counts, and so does whatever cannot be looked at.
bool may_exist(const std::filesystem::path& file) {
  std::error_code ignored;
  return symlink_status(file, ignored).type() != std::filesystem::file_type::not_found;
}

<<<<<<< HEAD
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
||||||| 47984c8f
bool holds_key(const std::filesystem::path& file, const packing::Secret& key) {
  try {
    return tls::Key::load(file).bytes == key;
  } catch (const Error&) {
    return false;
  }
=======
MasterKey parse_master_key(const MasterKeyFiles& files, Vault::Fields fields) try {
  MasterKey key{tls::Key::from_hex(fields["key"]).bytes};
  if (!fields["previous"].empty()) key.previous = tls::Key::from_hex(fields["previous"]).bytes;
  return key;
} catch (const Error& error) {
  throw Error(error.code(), "{} holds no key: {}", files.name(), error.what());
}

Vault::Fields fields_of(const MasterKey& key) {
  Vault::Fields fields{{"key", tls::Key{key.secret}.hex()}};
  if (key.previous) fields["previous"] = tls::Key{*key.previous}.hex();
  return fields;
}

std::optional<MasterKey> if_readable(const std::function<MasterKey()>& read) try {
  return read();
} catch (const Error&) {
  return std::nullopt;
>>>>>>> theirs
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

<<<<<<< HEAD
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
||||||| 47984c8f
manager::MasterKey load_master_key(const MasterKeyFiles& files) {
  if (files.fallback.empty() || may_exist(files.file)) return {tls::Key::load(files.file).bytes};
  std::string secret = os::read_private_file(files.fallback);
  std::erase_if(secret, absl::ascii_isspace);
  if (secret.size() < 2 * sizeof(packing::Secret)) {
    throw Error(Code::kInvalid, "{} holds no key", files.fallback.string());
=======
MasterKey load_master_key(const MasterKeyFiles& files) {
  if (files.vault) return parse_master_key(files, files.vault->read().fields);
  if (files.fallback.empty() || may_exist(files.file)) {
    const std::string text = os::read_private_file(files.file);
    const std::pair<std::string, std::string> lines =
        absl::StrSplit(absl::StripAsciiWhitespace(text), absl::MaxSplits('\n', 1));
    return parse_master_key(files, {{"key", lines.first}, {"previous", lines.second}});
  }
  std::string secret = os::read_private_file(files.fallback);
  std::erase_if(secret, absl::ascii_isspace);
  if (secret.size() < 2 * sizeof(packing::Secret)) {
    throw Error(Code::kInvalid, "{} holds no key", files.fallback.string());
>>>>>>> theirs
  }
}

<<<<<<< HEAD
std::filesystem::path restore_master_key(const MasterKeyFiles& files, const packing::Secret& key) {
  if (key_in(files.file) == key) return {};
  if (!may_exist(files.file)) {
    tls::Key{key}.save(files.file);
    return {};
||||||| 47984c8f
std::filesystem::path restore_master_key(const MasterKeyFiles& files, const packing::Secret& key) {
  if (holds_key(files.file, key)) return {};
  std::filesystem::path former;
  if (may_exist(files.file)) {
    former = fmt::format("{}.before-restore-{}", files.file.string(), random_word());
    std::filesystem::rename(files.file, former);
=======
std::string change_master_key(
    const MasterKeyFiles& files,
    const std::function<MasterKeyChange(const std::optional<MasterKey>&)>& decide,
    const std::function<void(const std::filesystem::path&)>& prepare) {
  if (files.vault) {
    Vault::Version latest = files.vault->read();
    const auto present = if_readable([&] { return parse_master_key(files, latest.fields); });
    const auto [wanted, destroys_former] = decide(present);
    const bool differs = fields_of(wanted) != latest.fields;
    if (differs) files.vault->write(fields_of(wanted), latest.number++);
    if (destroys_former) files.vault->destroy_versions_before(latest.number);
    if (destroys_former || !differs || latest.fields.empty()) return "";
    return fmt::format("version {}", latest.number - 1);
>>>>>>> theirs
  }
<<<<<<< HEAD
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
||||||| 47984c8f
  tls::Key{key}.save(files.file);
=======
  const os::Descriptor lock = process::lock_directory(absolute(files.file).parent_path());
  const auto present = if_readable([&] { return load_master_key(files); });
  const auto [wanted, destroys_former] = decide(present);
  if (present && !present->is_derived && fields_of(*present) == fields_of(wanted)) return "";
  // Behind a link the former key would stay.
  const std::filesystem::path file = present ? weakly_canonical(files.file) : files.file;
  const std::string draft = file.string() + ".new";
  std::string text;
  for (const auto& [name, key] : fields_of(wanted)) text += key + "\n";
  std::filesystem::remove(draft);
  os::write_private_file(draft, text);
  prepare(draft);
  std::string former;
  if (!destroys_former && may_exist(file)) {
    former = fmt::format("{}.before-restore-{}", file.string(), random_word());
    std::filesystem::rename(file, former);
  }
  std::filesystem::rename(draft, file);
  os::sync_parent(file);
>>>>>>> theirs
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
