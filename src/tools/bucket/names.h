// The objects' names. They tell what depends on what, so a listing gives that with no key.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bucket/notices.h"
#include "tools/bucket/point.pb.h"
#include "tools/bucket/store.h"

namespace millpond::bucket {

// Drawn for each point that is written. Zero means none.
using Id = uint64_t;
Id random_id();

// The object with which the server is tested.
inline constexpr const char* kProbe = "probe";

// What takes the place of a record. Every record is longer.
inline constexpr std::string_view kRemoved = "removed\n";
inline constexpr std::string_view kAbandoned = "abandoned\n";
inline bool is_tombstone(const Bytes& content) {
  return content.text() == kRemoved || content.text() == kAbandoned;
}

// Names a point's record, and its upload's marker.
struct PointObject : Listed {
  std::string disk;
  uint64_t identity = 0;
  Id id = 0;
  Series series{};

  pb::PointName point() const;
  bool is_whole() const { return size != kRemoved.size() && size != kAbandoned.size(); }
};

struct LayerObject : Listed {
  Series series;
  Id id = 0;
  Id base = 0;
  uint64_t round = 0;  // of pruning that wrote it; zero for a backup's own
  uint64_t packs = 0;  // how many it refers to
};

struct PackObject : Listed {
  Series series;
  Id id = 0;
  uint64_t round = 0;
};

struct KeyObject : Listed {
  std::string tenant;
  uint32_t number = 0;
  uint64_t master = 0;  // a fingerprint
};

struct NoticeObject : Listed {
  Notice notice;
};

// "acme/web/", which follows a kind's folder. `disk` has its tenant.
std::string folder_of(const std::string& disk);
// With this begin the names of all its records and markers, after their folders.
std::string stem_of(const pb::PointName& point);

// "acme/SITE-DISK-KEY/", which follows the folder of layers or of packs.
std::string folder_of(const Series& series);

std::string record_name(const pb::PointName& point, const Series& series, Id id);
std::string upload_name(const pb::PointName& point, const Series& series, Id id, uint64_t plan);
// Says that a point may have had two writers. Its tombstone stays, to stop one that was paused.
std::string resumption_name(std::string_view tenant, Id id);
std::string layer_stem(const Series& series, Id id);
std::string layer_name(const LayerObject& layer);
std::string pack_name(const Series& series, Id id, uint64_t round, uint64_t number);
std::string key_name(std::string_view tenant, uint32_t number, uint64_t key, uint64_t master);
std::string notice_name(const Notice& notice);
std::string notice_name(const TenantNotice& notice);
std::string round_name(uint64_t number);

// That of the key which opens the object, or which it is. Nothing for other objects.
std::optional<uint64_t> key_number_in(const std::string& name);

// Those of one kind whose names go on with `stem`. Objects with other names are left out.
std::vector<PointObject> list_records(Store& store, const std::string& stem = {});
std::vector<PointObject> records_among(const std::vector<Listed>& objects);
std::vector<PointObject> list_uploads(Store& store, const std::string& stem = {});
std::vector<LayerObject> list_layers(Store& store, const std::string& stem = {});
std::vector<PackObject> list_packs(Store& store, const std::string& stem = {});
std::vector<KeyObject> list_keys(Store& store, const std::string& stem = {});
std::vector<NoticeObject> list_notices(Store& store, const std::string& stem = {});
std::set<TenantNotice> list_tenant_notices(Store& store);
std::set<Id> list_resumptions(Store& store);
// Ascending.
std::vector<std::pair<uint64_t, Listed>> list_rounds(Store& store);

// A hash of its name, size and ETag. An object that has the stamp it had is as it was.
uint64_t stamp_of(const Listed& object);

// A *suspect* is an object that was found damaged. It is read before anything is built on it.
std::set<std::string> list_suspects(Store& store);
// It does nothing with credentials that may not.
void set_suspect(Store& store, const std::string& object, bool is_suspect);

std::string describe(const pb::PointName& point);
Error missing_layer(Id id);
Error damaged_object(std::string_view name);
Error missing_object(std::string_view name);
// Throws missing_object.
Bytes get_needed(Store& store, const std::string& name, std::optional<Range> part = {});

}  // namespace millpond::bucket
