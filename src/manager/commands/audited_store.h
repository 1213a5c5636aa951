// Gives every commit of a command its entry in the audit log: see protocol/meta/audit.h. A command
// needs no code for that, since an entry's subjects are worked out from the keys that change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "manager/commands/context.h"
#include "protocol/meta/audit.h"

namespace millpond::manager {

// What all of a command's entries say. No field of the type `bytes` is among the details.
pb::AuditEntry describe_command(uint16_t method, const pb::Intent& intent,
                                const google::protobuf::Message& request);

class AuditedStore : public meta::ForwardingStore {
 public:
  AuditedStore(Env& env, meta::Store& store, pb::AuditEntry command)
      : ForwardingStore(store), env_(env), command_(std::move(command)) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  // It adds one put.
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;

  // For a host to put in the commits that it makes on an order.
  Task<pb::AuditEntry> entry_for(DiskId disk, std::string snapshot);

 private:
  template <class Record>
  Task<Record> record_at(std::string key, const pb::CommitRequest& commit);
  Task<pb::AuditEntry::Subject> disk_subject(std::string key, const pb::CommitRequest& commit);
  Task<pb::AuditEntry::Subject> other_subject(std::string key, const pb::CommitRequest& commit);
  Task<pb::AuditEntry> entry_about(std::vector<std::string> keys, const pb::CommitRequest& commit);

  Env& env_;
  const pb::AuditEntry command_;
  absl::flat_hash_map<std::string, pb::Entry> disks_;  // as the command first read them
};

// For a change to disks that a manager makes unasked: its commits through `context` are logged.
struct OwnWork {
  OwnWork(const Context& shared, std::string operation, std::string details = {});

  AuditedStore store;
  Context context;
};

}  // namespace millpond::manager
