// Has other machines read and copy blocks, so that none passes through this one. It belongs to its
// Client's thread.
#pragma once

#include "protocol/pool/copy.h"
#include "storage/pool/peers.h"
#include "storage/pool/writer.h"

namespace millpond::pool {

struct Copied {
  StoredSegment segment;
  uint64_t stored_bytes = 0;
};

class RemoteCopier {
 public:
  // `host` does what needs keys. With none, that is done here.
  RemoteCopier(Client& client, Writer& writer, rpc::Caller* host)
      : client_(client), peers_(client.peers()), writer_(writer), host_(host) {}

  // None if some block has no good copy. Throws kUnavailable if no node of the group answers.
  Task<std::vector<ListedBlock>> read_tags(Address first, uint32_t count);
  // Makes these the writer's next segment. Throws as Writer::write and Copier::copy do.
  Task<Copied> copy(std::vector<ListedBlock> blocks, std::optional<pb::Repacking> repacking);

 private:
  struct Job {
    std::vector<ListedBlock> blocks;
    std::optional<pb::Repacking> repacking;
    std::set<NodeId> tried = {};
    int unanswered = 0;
    Copied copied = {};
  };

  Nodes members_of(GroupId group) const;
  NodeId choose_node(const Job& job, const Nodes& targets) const;
  template <class Request, class Reply>
  Task<Reply> ask(NodeId node, rpc::Method<Request, Reply> method, Request request);
  Task<pb::CopyReply> have_repacked(pb::CopyRequest request);
  Task<bool> try_copy(Job& job, Nodes targets, Transfer transfer);

  Client& client_;
  Peers& peers_;
  Writer& writer_;
  rpc::Caller* host_;
};

}  // namespace millpond::pool
