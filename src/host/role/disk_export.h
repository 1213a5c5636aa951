// One NBD client's hold on an attached disk.
#pragma once

#include "host/nbd/export.h"
#include "host/role/attachment.h"

namespace millpond::host {

// Counts as a client for as long as it exists, so the disk is not handed to another host.
class DiskExport : public nbd::Export {
 public:
  explicit DiskExport(std::shared_ptr<Attachment> attachment)
      : attachment_(std::move(attachment)), size_(attachment_->disk->record().size()) {
    ++attachment_->clients;
    attachment_->awaits_client = false;
  }
  ~DiskExport() override {
    --attachment_->clients;
    if (broken_) --attachment_->broken_clients;
    attachment_->clients_changed.notify_all();
  }

  nbd::ExportInfo info() const override {
    return {.size = size_, .id = attachment_->disk->record().id()};
  }
  Task<Rope> read(uint64_t offset, uint32_t length) override { return disk().read(offset, length); }
  Task<> write(uint64_t offset, Bytes data) override {
    return disk().write(offset, std::move(data));
  }
  Task<> zero(uint64_t offset, uint64_t length) override { return disk().zero(offset, length); }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    return disk().allocation(offset, length);
  }

  Task<> revoked() override {
    co_await attachment_->revoked.get();
    // The source of a migration flushes once more as it quits, and would wait to reconnect.
    if (attachment_->yielded) co_await Promise<>().get();
  }
  void disconnected(bool cut_off) override {
    attachment_->awaits_client |= cut_off;
    if (!std::exchange(broken_, true)) ++attachment_->broken_clients;
    attachment_->clients_changed.notify_all();
  }

 private:
  disk::Disk& disk() const {
    if (attachment_->yielded) throw Error(Code::kDenied, "the disk has migrated to another host");
    return *attachment_->disk;
  }

  const std::shared_ptr<Attachment> attachment_;
  const uint64_t size_;
  bool broken_ = false;
};

}  // namespace millpond::host
