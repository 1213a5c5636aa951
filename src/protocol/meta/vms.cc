#include "protocol/meta/vms.h"

#include "protocol/meta/catalog.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/stopped_vms.h"

namespace millpond::meta {
namespace {

static_assert(2 * kMostDisksOfVm < kMaxOperations);

bool moves_at_first_write(const pb::Disk& disk) {
  return find_writer(disk) != nullptr && find_next(disk) != nullptr &&
         find_resumable_source(disk, disk.migration().id()) == nullptr;
}

}  // namespace

bool is_qemu_itself(std::string_view program) {
  return program.starts_with("qemu-system") || program == "qemu-kvm" || program == "kvm" ||
         program == "qemu-io" || program == "qemu-img";
}

const pb::Attachment* find_writer(const pb::Disk& disk) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (attachment.role() == pb::Attachment::WRITER && is_active(disk, attachment)) {
      return &attachment;
    }
  }
  return nullptr;
}

bool is_hidden(const pb::Attachment& attachment) {
  return vm_of(attachment).pid() == 0 || attachment.program() == kStorageDaemon ||
         (attachment.has_peer() && !is_qemu_itself(attachment.program()));
}

bool may_be_one_vm(const pb::Attachment& a, const pb::Attachment& b) {
  if (is_hidden(a) != is_hidden(b) || a.client().host() != b.client().host()) return false;
  return is_hidden(a) || is_same_process(vm_of(a), vm_of(b));
}

Task<std::vector<Versioned<pb::Disk>>> read_companions(Reader& reader, pb::Disk disk) {
  std::vector<Versioned<pb::Disk>> disks;
  for (const std::string& name : disk.migration().with()) {
    Result<Versioned<pb::Disk>> found = co_await attempt(find_disk(reader, name));
    if (found || found.error().code() != Code::kNotFound) disks.push_back(unwrap(std::move(found)));
  }
  co_return disks;
}

Task<std::vector<Versioned<pb::Disk>>> read_movers(Reader& reader, Versioned<pb::Disk> first,
                                                   uint64_t migration) {
  const pb::Disk& own = first.record;
  if (!is_pending(own, migration) || !moves_at_first_write(own)) co_return {};
  std::vector disks = co_await read_companions(reader, own);
  std::erase_if(disks, [&](const Versioned<pb::Disk>& other) {
    return !moves_at_first_write(other.record) ||
           !may_be_one_vm(*find_writer(other.record), *find_writer(own)) ||
           !may_be_one_vm(*find_next(other.record), *find_next(own));
  });
  disks.insert(disks.begin(), std::move(first));
  co_return disks;
}

Task<bool> commit_together(Client meta, std::vector<Versioned<pb::Disk>> disks) {
  Transaction transaction(meta, Urgency::kUrgent);
  for (const auto& [record, revision] : disks) {
    transaction.expect(meta::disks() / record.id(), revision);
    transaction.put(meta::disks() / record.id(), record);
  }
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace millpond::meta
