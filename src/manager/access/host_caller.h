// A host that has only its own credential, for the length of one request.
#pragma once

#include <optional>
#include <string>

#include "protocol/meta/client.h"
#include "runtime/rpc/connection.h"

namespace millpond::access {

using Kind = rpc::Right::Kind;

class HostCaller {
 public:
  HostCaller(rpc::Connection& from, meta::Client client, bool is_urgent)
      : connection(from),
        meta(client),
        urgency(is_urgent ? meta::Urgency::kUrgent : meta::Urgency::kNormal) {}

  const std::string& name() const { return connection.peer().host; }
  meta::Reader reader(Revision revision = 0) const { return meta::Reader(meta, urgency, revision); }
  // Throws unless `holds`. `what` follows "may not".
  void require(bool holds, std::string_view what) const {
    if (holds) return;
    throw is_provisional ? Error(Code::kInvalid, "{}", what) : rpc::forbid(connection.peer(), what);
  }

  // By the disk's record, by a manager's order, or by the host's allowance.
  Task<bool> is_given(const pb::Disk& disk);
  // Whether the record has an attachment of this host, if only one that has ended.
  bool is_named_in(const pb::Disk& disk) const;
  Task<bool> is_allowed(std::string disk);
  Task<bool> is_allowed_all() { return is_allowed(""); }

  rpc::Connection& connection;
  const meta::Client meta;
  const meta::Urgency urgency;
  bool is_provisional = false;  // a refusal will be checked again, so it is not logged

 private:
  std::optional<pb::Allowance> allowance_;
};

}  // namespace millpond::access
