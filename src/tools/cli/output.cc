#include "tools/cli/output.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <algorithm>
#include <cstring>

#include "runtime/base/error.h"

namespace millpond::cli {

void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

// A failed write drops what was buffered, and the next flush then succeeds.
void flush_output() {
  errno = EIO;
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return;
  throw Error(Code::kIo, "cannot write the result: {}", std::strerror(errno));
}

// Unlike fmt::print, this does not throw if standard error is what has failed.
void complain(std::string_view message) {
  std::fputs(fmt::format("millpond: {}\n", message).c_str(), stderr);
}

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json or_null(uint64_t number) { return number == 0 ? Json() : Json(number); }
std::string or_dash(const std::string& text) { return text.empty() ? "-" : text; }

std::string date_text(int64_t unix_seconds) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(unix_seconds));
}

std::string shell_word(const std::string& text) {
  const auto is_plain = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("-._/@=,:+~").contains(c);
  };
  // Export names have a tilde, and what `$(...)` gives a command must have no quotes.
  const bool expands = text.starts_with('~') || text.contains("=~") || text.contains(":~");
  if (!text.empty() && !expands && std::ranges::all_of(text, is_plain)) return text;
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

Table::Table(std::vector<std::string> headings) {
  for (std::string& heading : headings) {
    to_the_right_.push_back(heading.starts_with('>'));
    if (to_the_right_.back()) heading.erase(0, 1);
  }
  if (!std::ranges::all_of(headings, &std::string::empty)) add(std::move(headings));
}

void Table::print() const { fmt::print("{}", text()); }

std::string Table::text() const {
  std::string text;
  std::vector<size_t> widths(to_the_right_.size());
  for (const auto& row : rows_) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const auto& row : rows_) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      line += to_the_right_[i] ? fmt::format("{:>{}}  ", row[i], widths[i])
                               : fmt::format("{:<{}}  ", row[i], widths[i]);
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
  }
  return text;
}

}  // namespace millpond::cli
