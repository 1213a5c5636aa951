// Hosts that are told to warm an image together. Each fetches a share of it from the nodes, and
// gives that to the others, so the nodes send it once for the whole swarm. For the host's thread.
//
// A share is a hash of the address, so nobody keeps a list of who holds what. No host is trusted or
// needed: its blocks are checked against their seals, and what it fails to give comes from a node.
#pragma once

#include <string>
#include <vector>

#include "protocol/images/images.h"
#include "protocol/pool/protocol.h"
#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"

namespace millpond::cache {

struct Image;
struct Library;

class Swarm {
 public:
  Swarm(Env& env, const pb::WarmOrder& order);

  bool is_of(const pb::WarmOrder& order) const;

  // A run for each step. Those that no member gave are empty. Throws nothing.
  Task<std::vector<pool::SealedRun>> fetch(Library& library, Image& image,
                                           std::span<const pool::Step> steps);

 private:
  struct Member {
    std::string address;
    Penalty failures{2s, 1min};
    bool is_left_out = false;  // from a failure until it answers again
  };
  struct PeerRead {
    pool::Step step;
    pool::SealedRun* blocks;
  };

  Task<> ask(Library& library, Image& image, size_t member, std::span<const PeerRead> peer_reads);
  Task<> readmit(Library& library, size_t member, pb::ShareRequest request);

  std::vector<Member> members_;
  size_t own_place_;
  TaskGroup readmissions_;
};

// Answers images::kShare.
Task<Rope> give_share(Library& library, pb::ShareRequest request);

}  // namespace millpond::cache
