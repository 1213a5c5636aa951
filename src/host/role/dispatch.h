// Passes the orders and the NBD clients that reach a host on to the right loop. Owned by the first.
#pragma once

#include "host/role/vm_moves.h"
#include "storage/cleaner/cleaner.pb.h"

namespace millpond::host {

class Dispatch : public nbd::Exports {
 public:
  Dispatch(rpc::Network& network, Loops& loops, std::shared_ptr<Common> common);

  // It has every order that a loop takes.
  rpc::Router& router() { return router_; }

  // Snapshots are served by the first loop.
  Task<nbd::ExportInfo> describe(std::string name, Peer peer) override;
  Task<std::unique_ptr<nbd::Opened>> open(std::string name, Peer peer) override;
  Task<std::vector<std::string>> list_bitmaps(std::string name, Peer peer) override {
    return first_.exports.list_bitmaps(std::move(name), std::move(peer));
  }
  Task<std::unique_ptr<nbd::Bitmap>> open_bitmap(std::string name, std::string base,
                                                 Peer peer) override {
    return first_.exports.open_bitmap(std::move(name), std::move(base), std::move(peer));
  }

 private:
  DiskId guess_disk(const std::string& export_name) const;
  Task<Rope> pass_on(uint16_t method, DiskId disk, Bytes order);
  Task<pb::Whereabouts> find_clients(pb::ClientsQuery query);
  Task<Rope> catch_up(Bytes news);

  rpc::Network& network_;
  Loops& loops_;
  Loop& first_;
  const std::shared_ptr<Common> common_;
  VmMoves vm_moves_{loops_, common_};
  uint64_t tickets_ = 0;
  rpc::Router router_;
};

}  // namespace millpond::host
