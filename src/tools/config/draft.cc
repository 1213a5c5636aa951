#include "tools/config/draft.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <cerrno>
#include <sstream>

#include "runtime/os/files.h"

namespace millpond::config {
namespace {

// The file holds no secret.
constexpr mode_t kForAllToRead = S_IRUSR | S_IRGRP | S_IROTH;

namespace fs = std::filesystem;

// Whether it could, or there is none.
bool copy_access_list(const fs::path& from, const fs::path& to) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(from.c_str(), kName, list.data(), list.size());
  if (size < 0) return errno == ENODATA || errno == ENOTSUP;
  return setxattr(to.c_str(), kName, list.data(), static_cast<size_t>(size), 0) == 0;
}

template <class T>
std::string literal(const T& value) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string key_for(const std::string& name) { return name.contains('.') ? literal(name) : name; }

std::string line_for(const Setting& setting) {
  const std::string value = std::visit([](const auto& any) { return literal(any); }, setting.value);
  const std::string line = fmt::format("{} = {}", setting.key, value);
  return setting.comment.empty() ? line : fmt::format("{:<30}  # {}", line, setting.comment);
}

const toml::table* find(const toml::table& root, const std::string& role, const std::string& name) {
  return (name.empty() ? root[role] : root[role][name]).as_table();
}

// Those that hold `node` and everything in it, counted from 1.
void collect_lines(const toml::node& node, std::set<size_t, std::greater<>>& lines) {
  lines.insert(node.source().begin.line);
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) collect_lines(value, lines);
  }
}

}  // namespace

Draft::Draft(fs::path file, std::string_view text)
    : file_(std::move(file)), lines_(absl::StrSplit(std::string(text), '\n')) {
  if (lines_.back().empty()) lines_.pop_back();
}

bool Draft::has(const std::string& role, const std::string& name) const {
  return find(toml::parse(text()), role, name) != nullptr;
}

bool Draft::has(const std::string& role, const std::string& name, const std::string& key) const {
  const toml::table root = toml::parse(text());
  const toml::table* table = find(root, role, name);
  return table != nullptr && table->contains(key);
}

void Draft::remove_all(const std::string& role) {
  const toml::table root = toml::parse(text());
  std::set<size_t, std::greater<>> doomed;
  if (const toml::table* tables = find(root, role, "")) collect_lines(*tables, doomed);
  remove_lines(doomed);
}

void Draft::remove_drive(const node::Options& node, const std::string& name) {
  if (std::ranges::count(node.drives, name, &node::DriveOptions::name) == 0) return;
  const bool is_first = name == node.name;
  if (is_first && !has("node", name, "address")) set("node", name, {"address", node.address});
  const toml::table root = toml::parse(text());
  const toml::node_view own = root["node"][node.name];
  const toml::table* table =
      (is_first ? own : own["drive"][name.substr(node.name.size() + 1)]).as_table();
  // Otherwise its lines may hold other settings too.
  if (table == nullptr || table->is_inline() ||
      !absl::StartsWith(absl::StripLeadingAsciiWhitespace(lines_[table->source().begin.line - 1]),
                        "[")) {
    throw Error(Code::kInvalid, "{} has no table for drive {}: edit it by hand", file_.string(),
                name);
  }
  std::set<size_t, std::greater<>> doomed;
  if (is_first) {
    for (const char* key : {"log", "pool", "log_address", "pool_address"}) {
      if (const toml::node* setting = table->get(key)) collect_lines(*setting, doomed);
    }
  } else {
    collect_lines(*table, doomed);
  }
  remove_lines(doomed);
}

void Draft::remove_lines(const std::set<size_t, std::greater<>>& doomed) {
  for (const size_t line : doomed) {
    const auto after = lines_.erase(lines_.begin() + static_cast<ptrdiff_t>(line) - 1);
    if (after != lines_.begin() && after[-1].empty() && !doomed.contains(line - 1))
      lines_.erase(after - 1);
  }
}

std::string Draft::text() const { return absl::StrJoin(lines_, "\n") + "\n"; }

void Draft::add(const std::string& role, const std::string& name,
                const std::vector<Setting>& settings) {
  lines_.emplace_back();
  lines_.push_back(name.empty() ? fmt::format("[{}]", role)
                                : fmt::format("[{}.{}]", role, key_for(name)));
  for (const Setting& setting : settings) lines_.push_back(line_for(setting));
}

void Draft::add_drive(const std::string& node, const std::string& name,
                      const std::vector<Setting>& settings) {
  add(fmt::format("node.{}.drive", key_for(node)), name, settings);
}

void Draft::set(const std::string& role, const std::string& name, const Setting& setting) {
  const toml::table root = toml::parse(text());
  const toml::table* table = find(root, role, name);
  if (table == nullptr || table->is_inline()) {
    throw Error(Code::kInvalid, "{} has no table for {} {}, so set {} there by hand",
                file_.string(), role, name, setting.key);
  }
  if (const toml::node* old = table->get(setting.key)) {
    lines_[old->source().begin.line - 1] = line_for(setting);
  } else {
    lines_.insert(lines_.begin() + table->source().begin.line, line_for(setting));
  }
}

void Draft::save(const Examined& examined) const {
  config::parse(text(), file_, examined);
  if (fs::exists(file_) && os::read_file(file_) == text()) return;
  const fs::path next = file_.string() + ".new";
  fs::remove(next);
  os::write_private_file(next, text());
  struct stat former{};
  if (stat(file_.c_str(), &former) == 0) {
    // Only root may give a file away. Anybody else's must stay readable to the roles.
    if (chown(next.c_str(), former.st_uid, former.st_gid) != 0 || !copy_access_list(file_, next))
      former.st_mode |= kForAllToRead;
  } else {
    former.st_mode = S_IWUSR | kForAllToRead;
  }
  fs::permissions(next, static_cast<fs::perms>(former.st_mode) & fs::perms::all);
  os::sync_file(next);
  fs::rename(next, file_);
  os::sync_parent(file_);
}

}  // namespace millpond::config
