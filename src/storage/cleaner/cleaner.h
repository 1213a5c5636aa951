// A manager's part in cleaning. It belongs to one thread, and keeps only what it can work out
// again. Any number of managers may run one, over the same layers, and die at any step.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/rpc/network.h"
#include "storage/cleaner/contents.h"
#include "storage/cleaner/image_layout.h"
#include "storage/cleaner/surplus.h"

namespace millpond::cleaner {

class Usage;

// The segments that a manager holds in memory, beside those of images. Each takes about 200 bytes.
inline constexpr uint64_t kOpenSegments = 500'000;

struct Options {
  // A hint: whether this manager should look after that layer now.
  std::function<bool(LayerId)> is_mine;
  uint64_t page_cache_bytes = 256 * kMiB;
  uint64_t open_segments = kOpenSegments;
  ImageOptions images = {};
  Duration cold_after = 48h;  // the age at which data is recompressed
  // Whether every machine reads packed blocks, and some node still has plain ones of guests.
  std::function<bool()> has_data_to_convert = [] { return false; };
  // The addresses of the hosts that are serving, and may be given any key.
  std::function<std::vector<std::string>()> trusted_hosts = [] {
    return std::vector<std::string>();
  };
  // Whether the host of that name is silent, so that its readers are not waited for.
  std::function<bool(const std::string&)> is_silent = [](const std::string&) { return false; };
};

// What a fault means to a disk or a snapshot.
struct Harm {
  enum Kind : uint8_t { kNone, kOutOfReach, kLost } kind = kNone;
  std::optional<uint64_t> offset = std::nullopt;  // of the first such block, if that is known
};

// What is wrong with a segment, or with only these slots of it.
struct Fault {
  std::string what;
  Harm::Kind harm = Harm::kNone;
  std::optional<std::set<uint32_t>> slots = std::nullopt;
  std::map<uint32_t, pool::Sectors> lost = {};  // by slot, if only those sectors are
};

// Segments that may be garbage, and are at fault only if a map names them. Each is asked once its
// segment is known to be committed, about the blocks up to the last that the map names.
using Suspects =
    std::map<pool::SegmentId, std::function<Task<std::vector<Fault>>(pool::StoredSegment)>>;

enum class Scope : uint8_t { kAll, kSuspects };

struct MapReport {
  uint64_t layers = 0;
  std::vector<std::string> problems = {};
  std::map<std::string, Harm> victims = {};  // as "disk a" or "snapshot a@b"
  uint64_t layers_left = 0;
  // All layers with lower ids are done, and sound: there were so many.
  LayerId sound_below = 0;
  uint64_t sound_layers = 0;
};

class Cleaner {
 public:
  Cleaner(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
          const Options& options);
  ~Cleaner();

  // Reclaims garbage until cancelled.
  Task<> run();

  // It holds until the next call.
  void set_surplus(Surplus surplus);
  // Drops the keys of a tenant that is being erased.
  Task<> forget_tenant(uint32_t tenant);

  // The bytes, of one copy, that this manager's own cleaning has written. Owners count theirs.
  uint64_t cleaned_bytes() const;

  // As of the last round, of the image with that top layer.
  std::optional<ImageCopies> copies_of_image(LayerId layer) const;

  // As in the last Census. Nothing is cleaned unless it is empty.
  const std::string& broken_link() const;
  // How many may have blocks of the tenant `default`. Nothing before the first Census.
  std::optional<size_t> layers_to_rekey() const;

  Usage& usage();
  // What the pool holds of a layer, and of those that it has absorbed: one copy, as stored, with
  // its garbage. Nothing until the pool has been listed.
  std::optional<uint64_t> stored_bytes(const pb::Layer& layer) const;

  // As of the last round. It looks at every layer, and lets other tasks run meanwhile. Nothing
  // until the pool has been listed.
  Task<std::optional<Contents>> contents() const;

  // Reads the map of every layer in use, and looks for every segment that one names.
  Task<MapReport> check_maps(Suspects suspects = {}, Scope scope = Scope::kAll);
  // Likewise, from `report.sound_below`. The report grows as it goes on.
  Task<> check_maps(Suspects suspects, Scope scope, MapReport& report);
  // Those that the last such check of all maps named.
  const std::map<std::string, Harm>& last_victims() const { return last_victims_; }

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::map<std::string, Harm> last_victims_;
};

}  // namespace millpond::cleaner
