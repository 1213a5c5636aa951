// Typed, checked access to one table of the configuration file.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/error.h"
#include "runtime/base/units.h"

namespace millpond::config {

// Whether an address may stand for all of a machine's, as 0.0.0.0 does.
enum class Wildcard : uint8_t { kRefused, kAllowed };

// Every mistake is thrown as kInvalid, with its file and line. The table outlives the Section.
class Section {
 public:
  // The whole file.
  explicit Section(const toml::table& table, std::filesystem::path file);

  // The last part of the title: "a" for [node.a].
  const std::string& name() const { return name_; }

  // Refuses any other key. Call it first, so that a misspelt key is not reported as a missing one.
  void allow(std::initializer_list<std::string_view> keys) const;
  bool empty() const { return table_->empty(); }
  bool has(std::string_view key) const { return table_->contains(key); }

  // An absent table reads as an empty one.
  Section table(std::string_view key) const;
  // Each [KEY.NAME], in the order of the file.
  std::vector<Section> named_tables(std::string_view key) const;

  // With no `fallback`, the key is required.
  std::string text(std::string_view key, const std::optional<std::string>& fallback = {}) const;
  std::string path(std::string_view key, const std::optional<std::string>& fallback = {}) const;
  // Whether it is "off", in any case, or false.
  bool is_off(std::string_view key) const;
  std::string address(std::string_view key, Wildcard wildcard = Wildcard::kRefused) const;
  bool flag(std::string_view key, bool fallback) const;
  int64_t integer(std::string_view key, int64_t fallback, int64_t least, int64_t most) const;
  uint64_t size(std::string_view key, uint64_t fallback, uint64_t least = 0) const;
  Duration duration(std::string_view key, Duration fallback) const;

  // Blames the line of `key`, or that of the table if the key is absent.
  [[noreturn]] void refuse(std::string_view key, std::string_view why) const;

 private:
  std::string checked_address(std::string_view key, std::string value, Wildcard wildcard) const;
  // A string, or an integer in decimal.
  std::string quantity(std::string_view key) const;

  const toml::table* table_;
  std::filesystem::path file_;
  std::string title_;
  std::string name_;
};

}  // namespace millpond::config
