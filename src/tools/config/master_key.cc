#include "tools/config/master_key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "protocol/keys/secret.h"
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
}

}  // namespace

void create_master_key(const MasterKeyFiles& files) {
  if (!may_exist(files.file)) tls::Key::generate().save(files.file);
}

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
  }
  return {.secret = keys::derive(bytes_in(secret), "master"), .is_derived = true};
}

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
  }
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
  return former;
}

}  // namespace millpond::config
