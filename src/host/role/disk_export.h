// One NBD connection to an attached disk.
#pragma once

#include "host/disk/read_queue.h"
#include "host/disk/write_queue.h"
#include "host/nbd/export.h"
#include "host/role/clients.h"

namespace millpond::host {

// While it exists, the disk is not handed to another host.
class DiskExport : public nbd::Export {
 public:
  DiskExport(std::shared_ptr<OwnedDisk> owned, Clients& clients, std::shared_ptr<Clients::Use> use,
             bool writes = false)
      : owned_(std::move(owned)),
        clients_(clients),
        use_(std::move(use)),
        info_(export_info(owned_->disk->record(), use_->attachment())),
        writes_(writes) {
    ++owned_->connections;
    owned_->unused_since = kNever;
  }
  ~DiskExport() override {
    --owned_->connections;
    owned_->changed.notify_all();
  }

  nbd::ExportInfo info() const override { return info_; }
  Task<Rope> read(uint64_t offset, uint32_t length) override {
    return unless_yielded(disk().read(offset, length));
  }
  bool try_read(uint64_t offset, uint32_t length, nbd::Ticket ticket) override {
    return !owned_->yielded() && reads_.try_add(offset, length, ticket);
  }
  Task<> write(uint64_t offset, Bytes data) override {
    return as_writer(disk().write(offset, data));
  }
  bool try_write(uint64_t offset, Bytes& data, nbd::Ticket ticket) override {
    if (!writes_ || owned_->yielded() || owned_->giving_way > 0) return false;
    if (!queue_.try_add(offset, data, ticket)) return false;
    ++owned_->writes_asked;
    return true;
  }
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override {
    return unless_yielded(disk().read(offset, length, {place.before, place.after}));
  }
  Task<> write_piece(uint64_t offset, Bytes data, nbd::Place place) override {
    return as_writer(disk().write(offset, data, {place.before, place.after}));
  }
  Task<> zero(uint64_t offset, uint64_t length) override {
    return as_writer(disk().zero(offset, length));
  }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    return unless_yielded(disk().allocation(offset, length));
  }

  Task<> revoked() override { return use_->until_dropped_or(until_gone()); }
  void disconnected(nbd::Parting parting) override {
    queue_.close();
    if (writes_) owned_->orphaned_through = owned_->disk->numbered();
    reads_.close();
    use_->note_parting(parting);
  }

  const Clients::Use& use() const { return *use_; }
  bool is_of(const OwnedDisk& owned) const { return owned_.get() == &owned; }
  bool writes() const { return writes_; }

 protected:
  disk::Disk& disk() const { return *owned_->disk; }
  Task<> as_writer(Task<> change) {
    queue_.flush();
    if (owned_->yielded()) return refuse<void>();
    if (owned_->giving_way > 0) return once_decided(std::move(change));
    ++owned_->writes_asked;
    writes_ = writes_ || clients_.try_begin_writing(*use_, *owned_);
    return writes_ ? std::move(change) : once_writer(std::move(change));
  }

 private:
  // The source of a migration flushes once more as it quits, and would wait to reconnect.
  Task<> until_gone() {
    while (owned_->serving() || owned_->yielded()) co_await owned_->changed.wait();
  }

  // These take a request that has not begun. Only the tasks that they give may throw.
  template <class T>
  Task<T> unless_yielded(Task<T> request) const {
    return owned_->yielded() ? refuse<T>() : std::move(request);
  }
  template <class T>
  static Task<T> refuse() {
    co_return unwrap(
        Result<T>(std::unexpected(Error(Code::kDenied, "the disk has migrated to another host"))));
  }
  Task<> once_decided(Task<> change) {
    while (owned_->giving_way > 0) co_await owned_->changed.wait();
    co_await as_writer(std::move(change));
  }
  Task<> once_writer(Task<> change) {
    co_await clients_.begin_writing(*use_, owned_);
    writes_ = true;
    co_await change;
  }

  const std::shared_ptr<OwnedDisk> owned_;
  Clients& clients_;
  const std::shared_ptr<Clients::Use> use_;
  const nbd::ExportInfo info_;
  disk::ReadQueue reads_{disk()};
  bool writes_ = false;
  disk::WriteQueue queue_{disk()};
};

}  // namespace millpond::host
