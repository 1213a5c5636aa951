// One NBD connection to a disk that is migrating to this host.
//
// Nothing in NBD marks the moment at which a VM moves: the destination connects and reads while the
// source still runs. So the reads of the attachment that is next go to the owner, whoever that is.
// Its first write has the owner give way, and makes it the writer here. So does the source's
// letting go. If it is unconfirmed, only the confirmation does: libvirt can also have the source
// copy the disk onto itself through the destination, and those writes must never land.
#pragma once

#include "host/nbd/export.h"
#include "host/role/clients.h"
#include "host/role/errands.h"
#include "protocol/control/host_methods.h"

namespace millpond::host {

class Visit : public nbd::Export {
 public:
  // Gives an ordinary connection to the disk, once that is here.
  using Serve = std::function<Task<std::unique_ptr<nbd::Export>>(std::shared_ptr<OwnedDisk>)>;

  Visit(rpc::Network& network, cluster::Uplink& uplink, OwnedDisks& disks, const pb::Disk& disk,
        std::shared_ptr<Clients::Use> use, Serve serve);

  nbd::ExportInfo info() const override { return info_; }
  Task<Rope> read(uint64_t offset, uint32_t length) override;
  bool try_read(uint64_t offset, uint32_t length, nbd::Ticket ticket) override {
    return client_ && client_->try_read(offset, length, ticket);
  }
  Task<> write(uint64_t offset, Bytes data) override;
  bool try_write(uint64_t offset, Bytes& data, nbd::Ticket ticket) override {
    return client_ && client_->try_write(offset, data, ticket);
  }
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override {
    return client_ ? client_->read_piece(offset, length, place) : read(offset, length);
  }
  Task<> write_piece(uint64_t offset, Bytes data, nbd::Place place) override;
  Task<> zero(uint64_t offset, uint64_t length) override;
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override;
  Task<> revoked() override { return use_->until_dropped_or(follow_record()); }
  void disconnected(nbd::Parting parting) override;

  // The ordinary connection, once the disk is here.
  const nbd::Export* arrived() const { return client_.get(); }

 private:
  template <class Reply>
  Task<Reply> ask_owner(rpc::Method<pb::VisitOrder, Reply> method, uint64_t offset,
                        uint64_t length);
  template <class Reply>
  Task<Result<Reply>> call_while_owner(rpc::Method<pb::VisitOrder, Reply> method,
                                       pb::VisitOrder order);
  Task<std::string> find_owner();
  Task<> await_confirmation();
  Task<> check_may_write();
  Task<> arrive();
  Task<> arrive_with(ByteSpan data);
  Task<> follow_record();

  rpc::Network& network_;
  const meta::Client meta_;
  Messenger messenger_;
  OwnedDisks& disks_;
  const DiskId disk_;
  const uint64_t migration_;
  const std::shared_ptr<Clients::Use> use_;
  const nbd::ExportInfo info_;
  const Serve serve_;

  std::string owner_;  // its address, or empty if it must be looked up
  Semaphore arriving_;
  Promise<> arrived_;
  std::unique_ptr<nbd::Export> client_;  // set before `arrived_`
  Promise<> gone_;
  Time source_seen_at_ = Time::min();
  std::optional<pb::Attachment> resumable_source_;
};

// The owner's side.
Task<pb::VisitData> read_for_visitor(OwnedDisks& disks, pb::VisitOrder order);
Task<pb::VisitRuns> allocation_for_visitor(OwnedDisks& disks, pb::VisitOrder order);

}  // namespace millpond::host
