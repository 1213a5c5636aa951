#include "manager/membership/takeover_reads.h"

#include <map>
#include <set>

#include "protocol/meta/marks.h"

namespace millpond::manager {
namespace {

// A key that is absent has an entry of revision zero.
using Entries = std::map<std::string, pb::Entry>;

Task<Entries> read_entries(meta::Reader& reader, std::set<std::string> keys) {
  auto found = co_await reader.get_entries({keys.begin(), keys.end()});
  Entries entries;
  for (auto entry = found.begin(); const std::string& key : keys) {
    (entries[key] = std::move(*entry++).value_or(pb::Entry())).set_key(key);
  }
  co_return entries;
}

template <class Record>
Record record_in(const pb::Entry& entry) {
  Record record;
  if (entry.revision() != 0) meta::decode_value(entry, record);
  return record;
}

// The filling one is first.
std::vector<std::string> layer_keys(const pb::Disk& disk) {
  std::vector<std::string> keys;
  for (const pb::Cut& cut : disk.cuts()) keys.push_back((meta::layers() / cut.layer()).text);
  keys.push_back((meta::layers() / disk.layer()).text);
  return keys;
}

std::string marks_key(const pb::Disk& disk) { return (meta::marks() / disk.owner()).text; }

// A host's record has the marks of all its disks, and each order needs only its own.
std::map<std::pair<std::string, DiskId>, pb::Marks> divide_marks(const Entries& entries) {
  std::map<std::pair<std::string, DiskId>, pb::Marks> parts;
  for (const auto& [key, entry] : entries) {
    if (!key.starts_with(meta::marks().text)) continue;
    const auto all = record_in<pb::Marks>(entry);
    for (const pb::Mark& mark : all.marks()) *parts[{key, mark.disk()}].add_marks() = mark;
  }
  return parts;
}

}  // namespace

Task<std::vector<pb::Excerpt>> read_for_takeovers(meta::Reader& reader,
                                                  std::vector<meta::Versioned<pb::Disk>> disks) {
  std::set<std::string> keys;
  for (const auto& [disk, revision] : disks) {
    for (std::string& key : layer_keys(disk)) keys.insert(std::move(key));
    keys.insert(marks_key(disk));
  }
  const Entries own = co_await read_entries(reader, std::exchange(keys, {}));
  const auto parent_key = [&](const pb::Disk& disk) {
    return (meta::layers() / record_in<pb::Layer>(own.at(layer_keys(disk).front())).parent()).text;
  };
  for (const auto& [disk, revision] : disks) keys.insert(parent_key(disk));
  const Entries parents = co_await read_entries(reader, std::move(keys));

  auto marks = divide_marks(own);
  std::vector<pb::Excerpt> excerpts;
  for (const auto& [disk, revision] : disks) {
    pb::Excerpt& excerpt = excerpts.emplace_back();
    excerpt.set_revision(reader.revision());
    pb::Entry& record = *excerpt.add_entries();
    record.set_key((meta::disks() / disk.id()).text);
    record.set_value(meta::encode_value(0, disk));
    record.set_revision(revision);
    for (const std::string& key : layer_keys(disk)) *excerpt.add_entries() = own.at(key);
    *excerpt.add_entries() = parents.at(parent_key(disk));
    (*excerpt.add_entries() = own.at(marks_key(disk)))
        .set_value(meta::encode_value(0, marks[{marks_key(disk), disk.id()}]));
  }
  co_return excerpts;
}

}  // namespace millpond::manager
