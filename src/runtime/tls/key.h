// A pre-shared key, and its file: one line of hexadecimal digits.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace millpond::tls {

struct Key {
  static Key generate();
  // Throws kInvalid.
  static Key from_hex(std::string_view text);
  // Throws kNotFound, kInvalid, or kDenied if anyone but its owner may read the file.
  static Key load(const std::filesystem::path& path);

  std::string hex() const;
  // Throws kExists rather than replace a file.
  void save(const std::filesystem::path& path) const;

  std::array<uint8_t, 32> bytes{};
};

}  // namespace millpond::tls
