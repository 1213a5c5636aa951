// A disk, as the links to the logs see it.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "protocol/log/protocol.h"
#include "protocol/meta/marks.pb.h"

namespace millpond::appender {

class NodeLink;

// One log's grant.
struct Lease {
  // Allows this host's clock to run a tenth slower than the node's.
  static Lease asked(Time at, uint64_t renewal) { return {at + log::kLease * 9 / 10, renewal}; }

  Time until = Time::min();
  uint64_t renewal = 0;  // that asked for it. A host numbers them as it sends them
};

// Any of these calls may remove the holder from its table, but no other holder.
class LeaseHolder {
 public:
  using Logs = absl::InlinedVector<NodeLink*, 4>;

  virtual ~LeaseHolder() = default;

  virtual uint32_t term() const = 0;
  virtual bool uses(const NodeLink& link) const = 0;
  // Of its epoch, first choices first. One that has restarted since is left out.
  virtual Logs logs() const = 0;
  // Whether enough logs have granted that renewal, or a later one.
  virtual bool is_granted(uint64_t renewal) const = 0;
  // Nothing unless it has had a record acknowledged that is not yet destaged.
  virtual std::optional<pb::Mark> mark() const = 0;
  // The room that its unacknowledged records may yet take in that log.
  virtual uint64_t on_the_way_to(const NodeLink& link) const = 0;

  virtual void on_lease(const NodeLink& link, Lease lease) = 0;
  virtual void on_fenced() = 0;
  virtual void on_ack(NodeLink& link, const log::Ack& ack, Time now) = 0;
  // The link has lost its connection or made a new one: nothing sent before will be answered.
  virtual void on_reconnect(const NodeLink& link) = 0;
  virtual void on_destage_wanted() = 0;
  virtual void on_destaged(Seq through) = 0;
};

using LeaseHolders = absl::btree_map<DiskId, LeaseHolder*>;

}  // namespace millpond::appender
