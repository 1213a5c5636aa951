// A store through which nothing is urgent, for work that can wait.
#pragma once

#include "protocol/meta/store.h"

namespace millpond::manager {

class UnhurriedStore : public meta::ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    request.clear_urgent();
    return ForwardingStore::read(std::move(request));
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    request.clear_urgent();
    return ForwardingStore::commit(std::move(request));
  }
};

}  // namespace millpond::manager
