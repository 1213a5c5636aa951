#include "config/draft.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "config/config.h"
#include "os/files.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

template <class T>
std::string literal(const T& value) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string line_for(const Setting& setting) {
  const std::string value = std::visit([](const auto& any) { return literal(any); }, setting.value);
  const std::string line = fmt::format("{} = {}", setting.key, value);
  return setting.comment.empty() ? line : fmt::format("{:<30}  # {}", line, setting.comment);
}

}  // namespace

Draft::Draft(fs::path file, const std::string& preamble) : file_(std::move(file)) {
  std::ifstream stream(file_);
  if (!stream) lines_ = absl::StrSplit(preamble, '\n');
  for (std::string line; std::getline(stream, line);) lines_.push_back(line);
}

std::string Draft::text() const { return absl::StrJoin(lines_, "\n") + "\n"; }

void Draft::add(const std::string& role, const std::string& name,
                const std::vector<Setting>& settings) {
  const std::string key = name.contains('.') ? literal(name) : name;
  lines_.emplace_back();
  lines_.push_back(name.empty() ? fmt::format("[{}]", role) : fmt::format("[{}.{}]", role, key));
  for (const Setting& setting : settings) lines_.push_back(line_for(setting));
  changed_ = true;
}

void Draft::set(const std::string& role, const std::string& name, const Setting& setting) {
  const toml::table root = toml::parse(text());
  const toml::table* table = (name.empty() ? root[role] : root[role][name]).as_table();
  if (table == nullptr || table->is_inline()) {
    throw Error(Code::kInvalid, "{} has no table for {} {}, so set {} there by hand",
                file_.string(), role, name, setting.key);
  }
  if (const toml::node* old = table->get(setting.key)) {
    lines_[old->source().begin.line - 1] = line_for(setting);
  } else {
    lines_.insert(lines_.begin() + table->source().begin.line, line_for(setting));
  }
  changed_ = true;
}

void Draft::save() const {
  if (!changed_) return;
  parse(text(), file_);
  const fs::path next = file_.string() + ".new";
  fs::remove(next);
  os::write_private_file(next, text());
  // It holds no secret.
  fs::permissions(next, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  fs::rename(next, file_);
  os::sync_parent(file_);
}

}  // namespace millpond::config
