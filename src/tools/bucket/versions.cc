#include "tools/bucket/versions.h"

#include <algorithm>
#include <mutex>

#include "runtime/base/wording.h"
#include "tools/bucket/names.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

// Nothing if the server refuses, and has shown no sign of versioning.
std::vector<Listed> versions_under(Store& store, const std::string& prefix) {
  try {
    return store.list_versions(prefix);
  } catch (const Error& error) {
    if (error.code() == Code::kUnavailable) throw;
    if (!store.has_kept_versions()) return {};
    throw Error(Code::kBusy,
                "the bucket keeps earlier versions of the key and the backups, which the recovery "
                "key still opens. Run this again with credentials that may list and delete "
                "versions ({})",
                error.what());
  }
}

void remove_versions(Store& store, const std::vector<Listed>& versions) {
  std::mutex mutex;
  size_t kept = 0;
  std::string why;
  in_parallel(versions.size(), kSmallRequestThreads, [&](size_t index) {
    try {
      store.remove_version(versions[index]);
    } catch (const Error& error) {
      if (error.code() == Code::kUnavailable) throw;
      const std::lock_guard lock(mutex);
      if (kept++ == 0) why = error.what();
    }
  });
  if (kept == 0) return;
  throw Error(Code::kBusy,
              "the bucket keeps {} of the key or the backups, which the recovery key may still "
              "open. Run this again once no Object Lock holds them, with credentials that may "
              "delete versions ({})",
              count_text(kept, "earlier version"), why);
}

// An erasure buries each record before it deletes it. So somebody else has deleted the others.
std::set<uint64_t> keys_of_unburied_records(Store& store, const std::string& tenant) {
  std::vector<Listed> versions = versions_under(store, "points/" + tenant + "/");
  std::erase_if(versions, [](const Listed& each) { return each.is_deletion; });
  const std::vector<PointObject> records = records_among(versions);
  std::set<std::string> buried;
  for (const PointObject& each : records) {
    if (!each.is_whole()) buried.insert(each.name);
  }
  std::set<uint64_t> numbers;
  for (const PointObject& each : records) {
    if (!buried.contains(each.name)) numbers.insert(each.series.key);
  }
  return numbers;
}

}  // namespace

std::set<uint64_t> keys_left_as_versions(Store& store, const std::string& tenant) {
  std::set<uint64_t> numbers;
  for (const Listed& each : versions_under(store, "keys/" + tenant + "/")) {
    if (const auto number = key_number_in(each.name)) numbers.insert(*number);
  }
  for (const KeyObject& each : list_keys(store, tenant + "/")) numbers.erase(each.number);
  for (const PointObject& each : list_records(store, tenant + "/")) numbers.erase(each.series.key);
  if (numbers.empty()) return numbers;
  for (const uint64_t number : keys_of_unburied_records(store, tenant)) numbers.erase(number);
  return numbers;
}

void destroy_versions(Store& store, const std::string& tenant, const std::set<uint64_t>& numbers) {
  std::vector<Listed> contents;
  std::vector<Listed> tombstones;
  std::vector<Listed> deletions;
  std::vector<Listed> deletions_of_keys;
  for (const std::string_view kind : {"keys", "points", "layers", "packs", "uploads"}) {
    for (Listed& each : versions_under(store, fmt::format("{}/{}/", kind, tenant))) {
      const std::optional<uint64_t> number = key_number_in(each.name);
      if (!number || !numbers.contains(*number)) continue;
      std::vector<Listed>& hiding = kind == "keys" ? deletions_of_keys : deletions;
      const bool is_burial = kind == "points" && !PointObject{each, {}}.is_whole();
      (each.is_deletion ? hiding : is_burial ? tombstones : contents).push_back(std::move(each));
    }
  }
  // Without its deletion, a version that stays would be current again. Those of the keys go last,
  // and no tombstone before its record, since a repetition looks for them.
  remove_versions(store, contents);
  remove_versions(store, tombstones);
  remove_versions(store, deletions);
  remove_versions(store, deletions_of_keys);
}

}  // namespace millpond::bucket
