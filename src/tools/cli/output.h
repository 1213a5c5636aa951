// How results look: JSON for programs, and aligned text for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/base/wording.h"

namespace millpond::cli {

inline constexpr const char* kLogPattern = "%Y-%m-%d %H:%M:%S.%e %l: %v";

using Json = nlohmann::ordered_json;

void print_json(const Json& value);
// Throws kIo unless all that was ever printed has been written.
void flush_output();
// An error, on standard error.
void complain(std::string_view message);

// What is absent is empty or zero in a message, null in JSON, and a dash in a table.
Json or_null(const std::string& text);
Json or_null(uint64_t number);
std::string or_dash(const std::string& text);

// In the local time zone.
std::string date_text(int64_t unix_seconds);
// `text`, quoted if a shell would take it for anything but one word.
std::string shell_word(const std::string& text);

class Table {
 public:
  // A heading that starts with '>' is of a column aligned to the right. If all are empty, no line
  // of headings is printed.
  explicit Table(std::vector<std::string> headings);

  void add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  std::string text() const;
  void print() const;

 private:
  std::vector<bool> to_the_right_;
  std::vector<std::vector<std::string>> rows_;
};

}  // namespace millpond::cli
