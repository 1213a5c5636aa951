// What ties a loop's disks to their tenants: each gets its tenant's weight and limits, and gives up
// its I/O for billing. No request passes here. Owned by the loop.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "host/disk/disk.h"
#include "protocol/cluster/directory.h"
#include "protocol/cluster/usage.pb.h"
#include "protocol/meta/client.h"
#include "runtime/io/task_group.h"
#include "storage/admission/admission_gate.h"

namespace millpond::host {

class Tenancy;

class Tenancies {
 public:
  Tenancies(meta::Client meta, const cluster::Directory& directory)
      : meta_(meta), directory_(directory), tasks_(meta.env) {}

  // The I/O since the last call, with that of disks that have left.
  std::vector<pb::DiskIo> take_io();

 private:
  friend class Tenancy;

  Task<> follow_terms();
  Task<> read_terms();

  meta::Client meta_;
  const cluster::Directory& directory_;
  std::list<Tenancy*> disks_;
  std::map<std::string, admission::TenantTerms> terms_;
  std::vector<pb::DiskIo> io_;
  bool has_new_tenant_ = false;
  Condition new_tenant_;
  TaskGroup tasks_;
};

class Tenancy {
 public:
  // Both outlive it. The I/O that the disk has had so far is another loop's to count.
  Tenancy(Tenancies& all, disk::Disk& disk);
  Tenancy(const Tenancy&) = delete;
  ~Tenancy();

 private:
  friend class Tenancies;

  void give_up_io();

  Tenancies& all_;
  disk::Disk& disk_;
  const std::string tenant_;
  const std::list<Tenancy*>::iterator place_;
  pb::DiskFigures counted_;
};

}  // namespace millpond::host
