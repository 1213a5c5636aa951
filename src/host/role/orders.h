// Carries out what managers and other hosts ask of this one.
#pragma once

#include "host/role/attaching.h"
#include "host/role/exports.h"
#include "host/role/shared_cuts.h"

namespace millpond::host {

class Orders {
 public:
  Orders(disk::Context& context, OwnedDisks& disks, Clients& clients, Attaching& attaching,
         Exports& exports);

  rpc::Router& router() { return router_; }

 private:
  Task<pb::Attached> attach(pb::AttachOrder order);
  Task<pb::Done> renew_acceptance(pb::RefreshOrder order);
  Task<pb::Done> detach(pb::DetachOrder order);
  Task<pb::Done> require_unused(pb::UnusedOrder order);
  Task<pb::Done> disconnect(pb::DisconnectOrder order);
  Task<pb::Done> confirm_vm(pb::VmOrder order);
  Task<pb::Done> vouch_for_vm(pb::VmOrder order);
  Task<pb::Done> release_vm(pb::VmOrder order);
  Task<pb::Done> snapshot(pb::SnapshotOrder order);
  Task<pb::Cleaned> clean(pb::Cleaning order);
  Task<pb::LayersLoaded> catch_up(pb::LayersChanged news);
  Task<pb::Done> refresh(pb::RefreshOrder order);
  Task<pb::Done> map_pointers(pb::RefreshOrder order);
  Task<pb::Done> forget_name(pb::RenameOrder order);

  disk::Context& context_;
  OwnedDisks& disks_;
  Clients& clients_;
  Attaching& attaching_;
  Exports& exports_;
  SharedCuts cuts_;
  rpc::Router router_;
};

}  // namespace millpond::host
