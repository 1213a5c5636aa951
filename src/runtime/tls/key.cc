#include "runtime/tls/key.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>

#include "runtime/base/error.h"
#include "runtime/os/files.h"

namespace millpond::tls {

Key Key::generate() {
  Key key;
  CHECK(RAND_priv_bytes(key.bytes.data(), key.bytes.size()) == 1);
  return key;
}

Key Key::from_hex(std::string_view text) {
  Key key;
  const absl::string_view digits = absl::StripAsciiWhitespace({text.data(), text.size()});
  if (digits.size() != 2 * key.bytes.size() || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    throw Error(Code::kInvalid, "a key is {} hexadecimal digits", 2 * key.bytes.size());
  }
  std::ranges::copy(absl::HexStringToBytes(digits), key.bytes.begin());
  return key;
}

Key Key::load(const std::filesystem::path& path) { return load_all(path).front(); }

std::vector<Key> Key::load_all(const std::filesystem::path& path) {
  const std::string text = os::read_private_file(path);
  try {
    const std::vector<std::string> lines = absl::StrSplit(absl::StripAsciiWhitespace(text), '\n');
    std::vector<Key> keys;
    std::ranges::transform(lines, std::back_inserter(keys), from_hex);
    return keys;
  } catch (const Error& error) {
    throw Error(error.code(), "{} holds no key: {}", path.native(), error.what());
  }
}

Key Key::derive(std::string_view purpose, std::string_view subject) const {
  const std::string text = fmt::format("millpond {}\n{}", purpose, subject);
  Key derived;
  CHECK(HMAC(EVP_sha256(), bytes.data(), bytes.size(),
             reinterpret_cast<const uint8_t*>(text.data()), text.size(), derived.bytes.data(),
             nullptr) != nullptr);
  return derived;
}

std::string Key::hex() const {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

void Key::save(const std::filesystem::path& path) const {
  os::write_private_file(path, hex() + "\n");
}

}  // namespace millpond::tls
