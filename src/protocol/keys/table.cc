#include "protocol/keys/table.h"

#include <algorithm>
#include <cstring>

namespace millpond::keys {

Table::Table(std::vector<TableEntry> entries) : entries_(std::move(entries)) {
  if (!std::ranges::is_sorted(entries_)) std::ranges::sort(entries_);
  size_t kept = 0;
  for (TableEntry& entry : entries_) {
    if (kept == 0 || entries_[kept - 1].tenant != entry.tenant) ++kept;
    entries_[kept - 1] = std::exchange(entry, {});
  }
  entries_.resize(kept);
}

std::string_view Table::bytes() const {
  return {reinterpret_cast<const char*>(entries_.data()), entries().size_bytes()};
}

const TableEntry* Table::find(uint32_t tenant) const {
  const auto found = std::ranges::lower_bound(entries_, tenant, {}, &TableEntry::tenant);
  return found != entries_.end() && found->tenant == tenant ? &*found : nullptr;
}

bool Table::covers(const TableEntry& entry) const {
  const TableEntry* own = find(entry.tenant);
  return own != nullptr &&
         std::pair(own->generation, own->wrapper) >= std::pair(entry.generation, entry.wrapper);
}

Table Table::beyond(const Table& other) const {
  Table rest;
  for (const TableEntry& entry : entries_) {
    if (!other.covers(entry)) rest.entries_.push_back(entry);
  }
  return rest;
}

Table Table::outline() const {
  Table outline = *this;
  for (TableEntry& entry : outline.entries_) entry.wrapped = {};
  return outline;
}

bool Table::merge(const Table& other) {
  const auto is_known = [this](const TableEntry& entry) {
    const TableEntry* own = find(entry.tenant);
    return own != nullptr && *own >= entry;
  };
  if (std::ranges::all_of(other.entries_, is_known)) return false;
  std::vector<TableEntry> both(entries_.size() + other.entries_.size());
  std::ranges::merge(entries_, other.entries_, both.begin());
  if (!empty()) explicit_bzero(entries_.data(), entries().size_bytes());
  *this = Table(std::move(both));
  return true;
}

}  // namespace millpond::keys
