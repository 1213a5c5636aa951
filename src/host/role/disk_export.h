// One NBD connection to an attached disk.
#pragma once

#include "host/nbd/export.h"
#include "host/role/holds.h"

namespace millpond::host {

// While it exists, the disk is not handed to another host.
class DiskExport : public nbd::Export {
 public:
  DiskExport(std::shared_ptr<Attachment> attachment, Holds& holds, std::shared_ptr<Holds::Use> use)
      : attachment_(std::move(attachment)),
        holds_(holds),
        use_(std::move(use)),
        size_(attachment_->disk->record().size()) {
    ++attachment_->connections;
  }
  ~DiskExport() override {
    --attachment_->connections;
    attachment_->changed.notify_all();
  }

  nbd::ExportInfo info() const override {
    return {.size = size_, .id = disk().record().id(), .exclusive = use_->is_exclusive()};
  }
  Task<Rope> read(uint64_t offset, uint32_t length) override {
    return unless_yielded(disk().read(offset, length));
  }
  Task<> write(uint64_t offset, Bytes data) override {
    return as_writer(disk().write(offset, std::move(data)));
  }
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override {
    return unless_yielded(disk().read(offset, length, {place.before, place.after}));
  }
  Task<> write_piece(uint64_t offset, Bytes data, nbd::Place place) override {
    return as_writer(disk().write(offset, std::move(data), {place.before, place.after}));
  }
  Task<> zero(uint64_t offset, uint64_t length) override {
    return as_writer(disk().zero(offset, length));
  }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    return unless_yielded(disk().allocation(offset, length));
  }

  void flushed() override { use_->note_flush(); }

  Task<> revoked() override { return use_->until_ousted_or(until_gone()); }
  void disconnected(nbd::Parting parting) override {
    if (writes_) attachment_->orphaned_through = attachment_->disk->numbered();
    use_->note_parting(parting, attachment_->yielded());
  }

 protected:
  disk::Disk& disk() const { return *attachment_->disk; }

 private:
  // The source of a migration flushes once more as it quits, and would wait to reconnect.
  Task<> until_gone() {
    while (attachment_->serving() || attachment_->yielded()) co_await attachment_->changed.wait();
  }

  // These take a request that has not begun. Only the tasks that they give may throw.
  template <class T>
  Task<T> unless_yielded(Task<T> request) const {
    return attachment_->yielded() ? refuse<T>() : std::move(request);
  }
  template <class T>
  static Task<T> refuse() {
    co_return unwrap(
        Result<T>(std::unexpected(Error(Code::kDenied, "the disk has migrated to another host"))));
  }
  static Task<> hang_up() {
    co_return unwrap(
        Result<>(std::unexpected(Error(Code::kStale, "another connection has taken its place"))));
  }
  Task<> as_writer(Task<> change) {
    if (attachment_->yielded()) return refuse<void>();
    if (use_->is_ousted()) return hang_up();
    if (!use_->may_change()) return once_alone(std::move(change));
    use_->note_change();
    writes_ = writes_ || holds_.try_begin_writing(*use_, disk());
    return writes_ ? std::move(change) : once_writer(std::move(change));
  }
  Task<> once_alone(Task<> change) {
    co_await use_->until_may_change(disk().record().name());
    co_await as_writer(std::move(change));
  }
  Task<> once_writer(Task<> change) {
    co_await use_->outlast_ousted();
    co_await holds_.begin_writing(*use_, attachment_);
    writes_ = true;
    co_await change;
  }

  const std::shared_ptr<Attachment> attachment_;
  Holds& holds_;
  const std::shared_ptr<Holds::Use> use_;
  const uint64_t size_;
  bool writes_ = false;
};

}  // namespace millpond::host
