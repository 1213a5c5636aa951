// The checksums of the metadata's records, which etcd's database lacks.
//
// Managers add them on the way to the store and take them off on the way back, so no other role
// sees one.
#pragma once

#include <functional>

#include "protocol/meta/client.h"

namespace millpond::manager {

class ChecksummedStore final : public meta::Store {
 public:
  explicit ChecksummedStore(meta::Store& store) : store_(store) {}

  // Throws kDamaged if any record in the answer fails its checksum.
  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  // A record that fails its checksum keeps it, and so stays recognisably damaged.
  Task<pb::Changes> changes(int64_t after) override;
  Task<std::vector<Member>> members() override { return store_.members(); }

  // Rewrites the records that have no checksum, through `meta`, which must lead to this store. It
  // acts only while `is_allowed`, and runs until cancelled.
  Task<> protect_old_records(meta::Client meta, std::function<bool()> is_allowed);

 private:
  Task<bool> protect_all(meta::Client meta);

  meta::Store& store_;
};

}  // namespace millpond::manager
