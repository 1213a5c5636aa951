// Answers hosts' reads of images and boots, so that what they cost etcd does not grow with the
// number of hosts. For the manager's thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "protocol/images/catalogue.h"
#include "runtime/io/single_flight.h"

namespace millpond::manager {

class RegistryCache {
 public:
  RegistryCache(Env& env, meta::Store& store);

  // Passes any other read on to the store.
  Task<pb::ReadReply> read(pb::ReadRequest request);

 private:
  Task<> update();
  Task<pb::ReadReply> read_records(pb::ReadRequest request);
  Task<pb::ReadReply> read_parts_in_turn(pb::ReadRequest request);
  Task<pb::ReadReply> read_parts(pb::ReadRequest request);

  Env& env_;
  meta::Store& store_;
  images::Catalogue catalogue_;
  // A part never changes, and is asked for only at a revision at which it is there.
  absl::flat_hash_map<std::string, pb::Entry> parts_;
  Time parts_kept_until_;
  Semaphore turn_{1};
  Time next_turn_ = Time::min();
  int waiting_ = 0;
  SingleFlight<> updates_;
};

}  // namespace millpond::manager
