// For a pool that is measured alone.
#pragma once

#include "protocol/meta/store.h"

namespace millpond {

class NoMetadata final : public meta::Store {
 public:
  Task<pb::ReadReply> read(pb::ReadRequest /*request*/) override { panic("a read of metadata"); }
  Task<pb::CommitReply> commit(pb::CommitRequest /*request*/) override { panic("a commit"); }
};

}  // namespace millpond
