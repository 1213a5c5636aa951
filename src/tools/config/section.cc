#include "tools/config/section.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "runtime/base/wording.h"
#include "tools/config/limits.h"
#include "tools/config/quantities.h"

namespace millpond::config {

Section::Section(const toml::table& table, std::filesystem::path file)
    : table_(&table), file_(std::move(file)) {}

void Section::refuse(std::string_view key, std::string_view why) const {
  const toml::node* culprit = has(key) ? table_->get(key) : table_;
  const auto line = culprit->source().begin.line;
  throw Error(Code::kInvalid, "{}{}: {}{}{}", file_.string(),
              line == 0 ? "" : fmt::format(", line {}", line),
              title_.empty() ? "" : fmt::format("[{}] ", title_),
              key.empty() ? "" : fmt::format("{}: ", key), why);
}

void Section::allow(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::count(keys, key.str()) == 0) {
      refuse(key.str(), fmt::format("unknown key. Known here: {}", fmt::join(keys, ", ")));
    }
  }
}

Section Section::table(std::string_view key) const {
  static const toml::table empty;
  Section inner = *this;
  inner.table_ = has(key) ? table_->get(key)->as_table() : &empty;
  inner.title_ = title_.empty() ? std::string(key) : fmt::format("{}.{}", title_, key);
  inner.name_ = key;
  if (inner.table_ == nullptr) {
    refuse(key, fmt::format("expected a table, such as [{}]",
                            title_.empty() ? inner.title_ : title_ + ".NAME"));
  }
  return inner;
}

std::vector<Section> Section::named_tables(std::string_view key) const {
  const Section outer = table(key);
  std::vector<Section> sections;
  for (const auto& [name, value] : *outer.table_) sections.push_back(outer.table(name.str()));
  std::ranges::sort(sections, {},
                    [](const Section& section) { return section.table_->source().begin.line; });
  return sections;
}

std::string Section::text(std::string_view key, const std::optional<std::string>& fallback) const {
  if (!has(key)) {
    if (!fallback) refuse(key, "this key is required");
    return *fallback;
  }
  const auto value = table_->get(key)->value_exact<std::string>();
  if (!value) refuse(key, "expected text in quotes");
  if (value->empty()) refuse(key, "must not be empty");
  // The system would take a path to end at a zero.
  if (std::ranges::any_of(*value, absl::ascii_iscntrl))
    refuse(key, "must hold no control characters");
  return *value;
}

std::string Section::path(std::string_view key, const std::optional<std::string>& fallback) const {
  const std::string written = text(key, fallback);
  try {
    require_path(written);
  } catch (const Error& error) {
    refuse(key, error.what());
  }
  return file_.parent_path() / written;
}

bool Section::is_off(std::string_view key) const {
  if (!has(key)) return false;
  return table_->get(key)->value_exact<bool>() == false || absl::EqualsIgnoreCase(text(key), "off");
}

std::string Section::address(std::string_view key, Wildcard wildcard) const {
  return checked_address(key, text(key), wildcard);
}

std::string Section::checked_address(std::string_view key, std::string value,
                                     Wildcard wildcard) const {
  static const std::regex form(R"(([A-Za-z0-9_.-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4}))");
  std::smatch parts;
  // std::regex recurses for each character.
  if (value.size() > kLongestAddress) refuse(key, "that is too long for an address");
  if (!std::regex_match(value, parts, form) || std::stoi(parts[2]) > UINT16_MAX) {
    refuse(key, fmt::format("'{}' is not HOST:PORT, such as 10.0.0.1:7400", value));
  }
  if (wildcard == Wildcard::kRefused && (parts[1] == "0.0.0.0" || parts[1] == "[::]")) {
    refuse(key, "other machines connect to this address, so it must name one machine");
  }
  return value;
}

bool Section::flag(std::string_view key, bool fallback) const {
  if (!has(key)) return fallback;
  const auto value = table_->get(key)->value_exact<bool>();
  if (!value) refuse(key, "expected true or false, without quotes");
  return *value;
}

int64_t Section::integer(std::string_view key, int64_t fallback, int64_t least,
                         int64_t most) const {
  if (!has(key)) return fallback;
  int64_t value = 0;
  if (!absl::SimpleAtoi(quantity(key), &value) || value < least || value > most) {
    refuse(key, fmt::format("expected a number from {} to {}", least, most));
  }
  return value;
}

std::string Section::quantity(std::string_view key) const {
  const auto number = table_->get(key)->value_exact<int64_t>();
  return number ? std::to_string(*number) : text(key);
}

uint64_t Section::size(std::string_view key, uint64_t fallback, uint64_t least) const {
  if (!has(key)) return fallback;
  const std::string written = quantity(key);
  uint64_t bytes = 0;
  try {
    bytes = parse_size(written);
  } catch (const Error& error) {
    refuse(key, error.what());
  }
  if (bytes < least) {
    refuse(key,
           fmt::format("{} is too small: the least is {}", human_size(bytes), exact_size(least)));
  }
  return bytes;
}

Duration Section::duration(std::string_view key, Duration fallback) const {
  if (!has(key)) return fallback;
  const std::string written = quantity(key);
  try {
    return parse_duration(written);
  } catch (const Error& error) {
    refuse(key, error.what());
  }
}

}  // namespace millpond::config
