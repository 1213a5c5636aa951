// Writing millpond.toml. An edit leaves the rest of the file, with its comments, as it was.
#pragma once

#include <filesystem>
#include <string>
#include <variant>
#include <vector>

namespace millpond::config {

struct Setting {
  std::string key;
  std::variant<std::string, int64_t, bool> value;
  std::string comment{};
};

class Draft {
 public:
  // Starts from the file's text, or from `preamble` if there is no such file.
  Draft(std::filesystem::path file, const std::string& preamble);

  // Both edit [ROLE.NAME], or [ROLE] if `name` is empty. add() makes the table, and set() needs it.
  void add(const std::string& role, const std::string& name, const std::vector<Setting>& settings);
  void set(const std::string& role, const std::string& name, const Setting& setting);

  // Replaces the file in one step, if anything changed. Throws kInvalid, and leaves the file alone,
  // if the result would not load.
  void save() const;

 private:
  std::string text() const;

  std::filesystem::path file_;
  std::vector<std::string> lines_;
  bool changed_ = false;
};

}  // namespace millpond::config
