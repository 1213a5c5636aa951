// The node role. Each drive is a member of the cluster, with a log and a pool on a thread each.
// Shards serve guests' reads of all of them. The caller's thread serves no data: it talks to the
// managers, and starts and stops the drives.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/meta/records.pb.h"
#include "runtime/base/units.h"
#include "runtime/io/remote.h"
#include "runtime/rpc/network.h"

namespace millpond::node {

inline constexpr uint32_t kMaxShards = 32;
inline constexpr int kUsualFirstPort = 7420;

struct DriveOptions {
  std::string name;  // in the cluster
  // Each is a file or a block device. One device may be both, and is then divided.
  std::string log_path;
  std::string pool_path;
  uint64_t log_bytes = kGiB;  // the size of a file, or of a device's part, that does not exist yet
  uint64_t pool_bytes = 16 * kGiB;
  std::string log_address{};  // if empty, one of the process's ports
  std::string pool_address{};
  std::string unmet{};  // for `status`: the settings that cannot take effect
  // See Store::allocate_for_log. Only tests turn it off, to stand for a node of 0.8.4.
  bool allocates_for_log = true;

  // Adds to `unmet` if `path` has less than the setting `key` wants.
  void note_size(std::string_view key, const std::string& path, uint64_t wanted, uint64_t size);

  bool operator==(const DriveOptions&) const = default;
};

struct Options {
  std::string name;
  std::vector<std::string> managers;
  std::string domain;
  std::string address;  // the first of the process's ports; with port 0, the system chooses each
  std::vector<DriveOptions> drives;
  bool awaits_more_drives = false;  // whose file systems have yet to answer
  uint32_t shards = 1;
  uint32_t thread_pairs = 1;  // further drives share the threads of these
  uint64_t cache_bytes = kGiB;
  bool commit_memory = false;  // at the start, and not as the cache fills
  uint64_t destage_limit = 0;  // bytes a second written to each pool; zero for no limit
  // Awaited before each start of a drive, which it can refuse by throwing.
  std::function<Task<>(const DriveOptions&)> before_opening;
};

// What may be asked of a running node.
class Controls {
 public:
  virtual ~Controls() = default;

  // Starts the drives that are new, changed or failed, and stops those that are no longer listed.
  virtual void set_drives(const std::vector<DriveOptions>& drives) = 0;
  virtual void await_more_drives(bool awaits) = 0;
  // Copies the pools' data out of the logs, for a minute at most. A busy log is left as it is.
  virtual Task<> prepare_to_stop() = 0;
  // Of the drives that are open.
  virtual std::vector<pb::Node> records() const = 0;
  // Why a drive has stopped, if it has.
  virtual std::optional<Error> stopped_by(const std::string& drive) const = 0;
};

// Runs until cancelled, or until every drive has stopped with an error and no more are awaited.
// Until then, one that has stopped is tried again every few seconds.
Task<> serve(rpc::Network& network, Options options, Remote<Controls> controls = {});

}  // namespace millpond::node
