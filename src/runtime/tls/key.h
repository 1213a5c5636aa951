// A pre-shared key, and its file: one line of hexadecimal digits.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace millpond::tls {

struct Key {
  static Key generate();
  // Throws kInvalid.
  static Key from_hex(std::string_view text);
  // Throws kNotFound, kInvalid, or kDenied if anyone but its owner may read the file.
  static Key load(const std::filesystem::path& path);

  // As load, for a file that may have a line for each of several keys.
  static std::vector<Key> load_all(const std::filesystem::path& path);

  // HMAC with SHA-256. Each use has its own `purpose`.
  Key derive(std::string_view purpose, std::string_view subject = {}) const;
  // Names it, and gives nothing away.
  std::string fingerprint() const { return derive("fingerprint").hex().substr(0, 16); }
  std::string hex() const;
  // Throws kExists rather than replace a file.
  void save(const std::filesystem::path& path) const;

  std::array<uint8_t, 32> bytes{};
};

}  // namespace millpond::tls
