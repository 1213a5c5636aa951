// Replaces a log's bad records with copies from other logs. Belongs to the log's thread.
//
// Destage makes most of them needless first. This is for a disk that cannot destage, and so it
// needs no owner, key or metadata. A copy is known by the checksum that the bad record should have
// had, and is stored under the bad one's name, as if that had been copied forward.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "node/log/writer.h"
#include "runtime/rpc/network.h"

namespace millpond::logstore {

// The addresses of the other logs, in the order in which to ask them.
using OtherLogs = std::function<Task<std::vector<std::string>>()>;

class Repairer {
 public:
  // Owners have this long to destage a bad record.
  static constexpr Duration kDestageFirst = 3s;

  Repairer(rpc::Network& network, OtherLogs others, Space& space, Index& index, Writer& writer)
      : network_(network),
        others_(std::move(others)),
        space_(space),
        index_(index),
        writer_(writer) {}

  // Mends the records that reads have found to be lost.
  Task<> run();
  // One try. Only the name in each listing is used.
  Task<> mend(std::vector<Listing> records);

 private:
  // Of one disk, by their numbers.
  using Wanted = std::multimap<Seq, log::EpochId>;

  std::vector<Listing> lost_records() const;
  Task<> take_from(std::string address, DiskId disk, Wanted& wanted);
  void store(const log::Record& copy, Wanted& wanted);

  rpc::Network& network_;
  OtherLogs others_;
  Space& space_;
  Index& index_;
  Writer& writer_;
};

}  // namespace millpond::logstore
