// Clients that are no part of a history, and come to their disks as a user's script does.
#pragma once

#include "protocol/admin/methods.h"
#include "protocol/meta/attachments.h"
#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

// What `disk attach --multi-conn` prints for a disk or a snapshot, if `requester` runs it.
inline Task<std::string> name_for_tool(Stage& stage, std::string path, std::string host,
                                       ProcessName requester = kOldProgram, bool force = false) {
  pb::AttachRequest request;
  request.add_names(std::move(path));
  request.set_host(std::move(host));
  request.set_force(force);
  request.set_many_connections(true);
  *request.add_requesters() = meta::to_record(requester);
  const pb::Outcomes outcomes = co_await stage.admin.call(admin::kAttach, std::move(request));
  admin::require_success(outcomes);
  co_return outcomes.outcomes(0).export_name();
}

inline Task<NbdClient> attach_and_open(Stage& stage, std::string path, std::string host,
                                       bool structured = false) {
  std::string name = co_await name_for_tool(stage, std::move(path), host);
  co_return co_await NbdClient::open(stage.env, Cluster::socket_of(host), std::move(name),
                                     structured);
}

}  // namespace millpond::sim
