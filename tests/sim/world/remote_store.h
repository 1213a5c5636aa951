// The store as one manager sees it, across a network that may be cut.
#pragma once

#include "sim/world/memory_store.h"

namespace millpond::sim {

class RemoteStore final : public meta::Store {
 public:
  RemoteStore(MemoryStore& store, Process& near, Process& far)
      : store_(store), near_(near), far_(far) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return across(store_.read(std::move(request)));
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return across(store_.commit(std::move(request)));
  }
  Task<pb::Changes> changes(int64_t after) override { return across(store_.changes(after)); }

 private:
  template <class Reply>
  Task<Reply> across(Task<Reply> call) {
    const Wires& wires = near_.world().wires();
    if (wires.reaches(near_, far_)) {
      Reply reply = co_await call;
      if (wires.reaches(far_, near_)) co_return reply;
    }
    co_await near_.env().sleep(store_.timeout);
    throw Error(Code::kUnavailable, "the metadata store cannot be reached");
  }

  MemoryStore& store_;
  Process& near_;
  Process& far_;
};

}  // namespace millpond::sim
