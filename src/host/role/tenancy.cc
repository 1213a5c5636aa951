#include "host/role/tenancy.h"

#include <set>

#include "protocol/meta/tenants.h"

namespace millpond::host {
namespace {

constexpr Duration kLeastTermsPause = 2s;
constexpr Duration kTermsPausePerHost = 25ms;

}  // namespace

std::vector<pb::DiskIo> Tenancies::take_io() {
  for (Tenancy* disk : disks_) disk->give_up_io();
  return std::exchange(io_, {});
}

Task<> Tenancies::follow_terms() {
  while (!disks_.empty()) {
    if (!has_new_tenant_) {
      const int64_t hosts = directory_.view().hosts();
      co_await new_tenant_.wait_until(meta_.env.now() +
                                      std::max(kLeastTermsPause, hosts * kTermsPausePerHost));
    }
    has_new_tenant_ = false;
    co_await attempt(read_terms());
  }
}

Task<> Tenancies::read_terms() {
  std::set<std::string> names;
  for (const Tenancy* disk : disks_) names.insert(disk->tenant_);
  std::erase_if(terms_, [&](const auto& each) { return !names.contains(each.first); });
  std::vector<meta::Key<pb::Tenant>> keys;
  keys.reserve(names.size());
  for (const std::string& name : names) keys.push_back(meta::tenants() / name);
  meta::Reader reader(meta_, meta::Urgency::kAtLeisure);
  for (const auto& found : co_await reader.get_all(std::move(keys))) {
    if (!found) continue;
    const pb::Tenant& tenant = found->record;
    terms_[tenant.name()] = {tenant.weight(), tenant.disk_operations_per_second(),
                             tenant.disk_bytes_per_second()};
  }
  for (Tenancy* disk : disks_) disk->disk_.set_terms(terms_[disk->tenant_]);
}

Tenancy::Tenancy(Tenancies& all, disk::Disk& disk)
    : all_(all),
      disk_(disk),
      tenant_(meta::tenant_of(disk.record().name())),
      place_(all.disks_.insert(all.disks_.end(), this)),
      counted_(disk.figures()) {
  if (!all.terms_.contains(tenant_)) {
    all.has_new_tenant_ = true;
    all.new_tenant_.notify_all();
  }
  disk.set_terms(all.terms_[tenant_]);
  if (all.tasks_.empty()) all.tasks_.spawn(all.follow_terms());
}

Tenancy::~Tenancy() {
  give_up_io();
  all_.disks_.erase(place_);
}

void Tenancy::give_up_io() {
  const pb::DiskFigures before = std::exchange(counted_, disk_.figures());
  if (counted_.reads() == before.reads() && counted_.writes() == before.writes()) return;
  pb::DiskIo& disk = all_.io_.emplace_back();
  disk.set_name(disk_.record().name());
  disk.set_tenant(packing::customer_of(disk_.record().tenant()));
  pb::IoTotals& io = *disk.mutable_io();
  io.set_reads(counted_.reads() - before.reads());
  io.set_writes(counted_.writes() - before.writes());
  io.set_written_bytes(counted_.written_bytes() - before.written_bytes());
  io.set_read_bytes(counted_.bytes() - before.bytes() - io.written_bytes());
}

}  // namespace millpond::host
