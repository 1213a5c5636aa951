// Adds the I/O of a host's guests to its record in the metadata, every few seconds. No request is
// counted twice. Those since the last commit are not counted at all if the host dies.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/cluster/directory.h"
#include "protocol/cluster/usage.h"
#include "protocol/meta/client.h"
#include "runtime/io/sync.h"

namespace millpond::host {

class UsageKeeper {
 public:
  // `collect` gives each loop's I/O since its last call.
  using Parts = std::vector<Result<std::vector<pb::DiskIo>>>;
  UsageKeeper(meta::Client meta, const cluster::Directory& directory, std::string host,
              std::function<Task<Parts>()> collect)
      : meta_(meta), directory_(directory), host_(std::move(host)), collect_(std::move(collect)) {}

  Task<> run();
  Task<> flush();

 private:
  using DiskName = std::pair<uint32_t, std::string>;

  void note(int64_t period, const pb::DiskIo& disk);
  pb::HostUsage added_to(const pb::HostUsage& stored);

  meta::Client meta_;
  const cluster::Directory& directory_;
  const std::string host_;
  const std::function<Task<Parts>()> collect_;
  Semaphore flushing_;
  std::map<uint32_t, pb::IoTotals> unstored_;
  std::map<int64_t, std::map<DiskName, pb::IoTotals>> periods_;
  bool knows_stored_periods_ = false;
};

}  // namespace millpond::host
