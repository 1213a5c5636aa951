// For whoever deletes something on the strength of the metadata. Others are given answers that the
// nodes' copy lacks while too few nodes are up, and the loss of etcd would take those back.
#pragma once

#include "protocol/meta/client.h"

namespace millpond::meta {

// Returns once the copy has all that the caller has read.
inline Task<> await_copy(Client client) {
  pb::ReadRequest request;
  // No ticket has this id, and an absence rests on the store's latest revision.
  request.add_ranges()->set_begin((tickets() / 0).text);
  request.set_needs_copy(true);
  Reader reader(client);
  co_await reader.read(std::move(request));
}

// It answers only those commits that the copy has.
class CopiedStore : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;

  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    request.set_needs_copy(true);
    return ForwardingStore::commit(std::move(request));
  }
};

}  // namespace millpond::meta
