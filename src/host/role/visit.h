// One NBD connection to a disk that is migrating to this host.
//
// Nothing in NBD marks the moment at which a VM moves: the destination connects and reads while the
// source still runs. So a visitor's reads go to the owner, whoever that is, and its hold is in
// the source's way no more than the source's is in its. Its first write has the owner give way,
// and makes it an ordinary client here. So does the source's letting go.
#pragma once

#include "host/nbd/export.h"
#include "host/role/holds.h"
#include "protocol/control/host_methods.h"

namespace millpond::host {

class Visit : public nbd::Export {
 public:
  // Brings the disk to this host, and gives an ordinary connection to it.
  using Arrive = std::function<Task<std::unique_ptr<nbd::Export>>(Promise<> unwanted)>;

  Visit(rpc::Network& network, meta::Client meta, Attachments& attachments, const pb::Disk& disk,
        pb::Client visitor, std::shared_ptr<Holds::Use> use, Arrive arrive);

  nbd::ExportInfo info() const override {
    return {.size = size_, .id = disk_, .exclusive = use_->is_exclusive()};
  }
  Task<Rope> read(uint64_t offset, uint32_t length) override;
  Task<> write(uint64_t offset, Bytes data) override;
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override {
    return client_ ? client_->read_piece(offset, length, place) : read(offset, length);
  }
  Task<> write_piece(uint64_t offset, Bytes data, nbd::Place place) override;
  Task<> zero(uint64_t offset, uint64_t length) override;
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override;
  void flushed() override { use_->note_flush(); }
  Task<> revoked() override { return use_->until_ousted_or(follow_record()); }
  void disconnected(nbd::Parting parting) override;

 private:
  template <class Reply>
  Task<Reply> ask_owner(rpc::Method<pb::VisitOrder, Reply> method, uint64_t offset,
                        uint64_t length);
  template <class Reply>
  Task<Result<Reply>> call_while_owner(rpc::Method<pb::VisitOrder, Reply> method,
                                       pb::VisitOrder order);
  Task<std::string> find_owner();
  Task<> arrive();
  Task<> arrive_with(ByteSpan data);
  Task<> fetch(pb::Disk disk);
  Task<> follow_record();

  rpc::Network& network_;
  const meta::Client meta_;
  Attachments& attachments_;
  const DiskId disk_;
  const uint64_t migration_;
  const uint64_t size_;
  const pb::Client visitor_;
  const std::shared_ptr<Holds::Use> use_;
  const Arrive arrive_;

  bool had_source_;    // a source with no hold may be on a host of 0.2.0, and still run
  std::string owner_;  // its address, or empty if it must be looked up
  Semaphore arriving_;
  Promise<> arrived_;
  std::unique_ptr<nbd::Export> client_;  // set before `arrived_`
  Promise<> gone_;
};

// The owner's side.
Task<pb::VisitData> read_for_visitor(Attachments& attachments, pb::VisitOrder order);
Task<pb::VisitRuns> allocation_for_visitor(Attachments& attachments, pb::VisitOrder order);

}  // namespace millpond::host
