#include "manager/commands/era.h"

#include "runtime/base/probe.h"

namespace millpond::manager {

Task<pb::ReadReply> EraStore::read(pb::ReadRequest request) {
  const bool checks = request.revision() == 0 && request.ranges_size() < meta::kMaxOperations;
  if (checks) request.add_ranges()->set_begin(key_);
  pb::ReadReply reply = co_await ForwardingStore::read(std::move(request));
  if (!checks) co_return reply;
  const auto& found = reply.results().rbegin()->entries();
  if ((found.empty() ? 0 : found[0].revision()) != revision_) {
    probe("manager.era_over");
    throw Error(Code::kFenced, "the command was interrupted by a manager's failure; try again");
  }
  reply.mutable_results()->RemoveLast();
  co_return reply;
}

Task<pb::CommitReply> EraStore::commit(pb::CommitRequest request) {
  co_await requester_.confirm();
  pb::Compare& compare = *request.add_compares();
  compare.set_key(key_);
  compare.set_revision(revision_);
  co_return co_await ForwardingStore::commit(std::move(request));
}

}  // namespace millpond::manager
