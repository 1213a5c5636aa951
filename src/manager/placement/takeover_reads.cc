#include "manager/placement/takeover_reads.h"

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

// All of a short chain, as most images have.
std::set<std::string> keys_below(const pb::Layer& layer) {
  constexpr int kMostAncestors = 4;
  std::set<std::string> keys;
  if (layer.parent() != 0) keys.insert((meta::layers() / layer.parent()).text);
  if (layer.ancestors_size() > kMostAncestors) return keys;
  for (const LayerId id : layer.ancestors()) keys.insert((meta::layers() / id).text);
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
                                                  std::vector<Takeover> takeovers) {
  std::set<std::string> keys;
  for (const Takeover& each : takeovers) {
    keys.insert(each.other_keys.begin(), each.other_keys.end());
    if (!each.needs_claim) continue;
    for (std::string& key : layer_keys(each.disk.record)) keys.insert(std::move(key));
    keys.insert(marks_key(each.disk.record));
  }
  const Entries own = co_await read_entries(reader, std::exchange(keys, {}));
  std::vector<std::set<std::string>> chains(takeovers.size());
  for (size_t i = 0; i < takeovers.size(); ++i) {
    if (!takeovers[i].needs_claim) continue;
    const pb::Entry& filling = own.at(layer_keys(takeovers[i].disk.record).front());
    chains[i] = keys_below(record_in<pb::Layer>(filling));
    keys.insert(chains[i].begin(), chains[i].end());
  }
  const Entries below = co_await read_entries(reader, std::move(keys));

  auto marks = divide_marks(own);
  std::vector<pb::Excerpt> excerpts(takeovers.size());
  for (size_t i = 0; i < takeovers.size(); ++i) {
    const auto& [disk, revision] = takeovers[i].disk;
    pb::Excerpt& excerpt = excerpts[i];
    excerpt.set_revision(reader.revision());
    pb::Entry& record = *excerpt.add_entries();
    record.set_key((meta::disks() / disk.id()).text);
    record.set_value(meta::encode_value(0, disk));
    record.set_revision(revision);
    for (const std::string& key : takeovers[i].other_keys) *excerpt.add_entries() = own.at(key);
    if (!takeovers[i].needs_claim) continue;
    for (const std::string& key : layer_keys(disk)) *excerpt.add_entries() = own.at(key);
    for (const std::string& key : chains[i]) *excerpt.add_entries() = below.at(key);
    (*excerpt.add_entries() = own.at(marks_key(disk)))
        .set_value(meta::encode_value(0, marks[{marks_key(disk), disk.id()}]));
  }
  co_return excerpts;
}

}  // namespace millpond::manager
