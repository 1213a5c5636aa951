// Writing millpond.toml. An edit leaves the rest of the file, with its comments, as it was.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "tools/config/config.h"

namespace millpond::config {

struct Setting {
  std::string key;
  std::variant<std::string, int64_t, bool> value;
  std::string comment{};
};

class Draft {
 public:
  // A draft of `file` that starts as `text`.
  Draft(std::filesystem::path file, std::string_view text);

  // These are about [ROLE.NAME], or [ROLE] if `name` is empty. set() needs the table to exist.
  bool has(const std::string& role, const std::string& name) const;
  bool has(const std::string& role, const std::string& name, const std::string& key) const;
  void add(const std::string& role, const std::string& name, const std::vector<Setting>& settings);
  void set(const std::string& role, const std::string& name, const Setting& setting);
  // Adds [node.NODE.drive.NAME].
  void add_drive(const std::string& node, const std::string& name,
                 const std::vector<Setting>& settings);
  // `name` is a drive's full name. Does nothing if the node has no such drive.
  void remove_drive(const node::Options& node, const std::string& name);
  void remove_all(const std::string& role);

  const std::filesystem::path& file() const { return file_; }
  std::string text() const;
  // Both throw kInvalid if the draft has a mistake.
  Config parse() const { return config::parse(text(), file_); }
  // Replaces the file in one step, unless it is the same.
  void save(const Examined& examined = {}) const;

 private:
  void remove_lines(const std::set<size_t, std::greater<>>& doomed);

  std::filesystem::path file_;
  std::vector<std::string> lines_;
};

}  // namespace millpond::config
