#include "tools/restore/own_points.h"

#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "tools/restore/one_point.h"

namespace millpond::restore {
namespace {

bool is_point_of(const pb::Tenant& tenant, const pb::RestorePoint& point) {
  return meta::tenant_of(point.name().disk()) == tenant.name() &&
         meta::first_id_of(point.tenant()) == meta::first_id_of(tenant);
}

pb::PointName name_of_point(const std::string& disk, uint64_t identity) {
  pb::PointName name;
  name.set_disk(disk);
  name.set_identity(identity);
  return name;
}

}  // namespace

pb::PointList list_own_points(bucket::Repository& repository, const pb::Tenant& tenant,
                              const pb::ListPointsRequest& request) {
  pb::PointList list;
  for (const pb::RestorePoint& point :
       repository.page({.tenant = tenant.name(), .disk = request.disk()},
                       name_of_point(request.after_disk(), request.after_identity()),
                       request.limit(), std::bind_front(is_point_of, std::cref(tenant)))) {
    pb::PointInfo& info = *list.add_points();
    info.set_disk(point.name().disk());
    info.set_identity(point.name().identity());
    info.set_disk_id(point.disk_id());
    info.set_snapshot(point.snapshot());
    info.set_created(point.created());
    info.set_size(point.size());
    info.set_changed_bytes(point.changed_bytes());
    info.set_stored_bytes(point.stored_bytes());
  }
  return list;
}

uint64_t finishing_intent(const pb::RestoreJob& job) { return mix(job.intent(), 1) | 1; }

Task<> restore_own_point(const Means& means, pb::RestoreJob job) {
  Receiver receiver(means, Receiver::Purpose::kOneDisk);
  const std::set names{job.name()};
  co_await receiver.look_at(names);
  if (const pb::HeldDisk* held = receiver.held(job.name())) {
    if (held->incarnation() == finishing_intent(job)) co_return;  // only the answer was lost
    if (!held->has_standby() || !held->standby().snapshot().empty()) {
      throw meta::disk_exists(job.name());
    }
  }
  const std::string tenant(meta::tenant_of(job.name()));
  const pb::HeldDisks* here = co_await receiver.look_at_tenant(tenant);
  const auto find = [repository = means.repository, job, here = *here](const std::stop_token&) {
    auto point = repository->find(name_of_point(job.point().disk(), job.point().identity()));
    if (!point || !is_point_of(here.tenant(), *point)) {
      throw Error(Code::kNotFound, "the restore point has been removed");
    }
    return wanted_as(*repository, std::move(*point), job.name(), here, 0, false);
  };
  std::vector<Wanted> wanted;
  wanted.push_back(co_await means.blocking.run(find));
  wanted[0].tenant_number = job.tenant_number();
  wanted[0].finishing_intent = finishing_intent(job);
  for (const auto& [disk, error] : co_await receiver.receive(wanted)) throw Error(error);
}

}  // namespace millpond::restore
