#include "sim/cluster/crowd.h"

#include <cmath>

#include "protocol/admin/methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"
#include "sim/cluster/tool.h"

namespace millpond::sim {
namespace {

// Guests read the image's data, and write beyond it.
constexpr uint64_t kImageDataBytes = 32 * kMiB;
constexpr uint64_t kImageBytes = 4 * kGiB;
constexpr uint64_t kVariedBytes = 32 * kKiB;
constexpr size_t kOpenedAtOnce = 64;

Task<> make_tenant(admin::Client& admin, const Habit& habit) {
  pb::TenantRequest tenant;
  tenant.set_name(std::string(meta::tenant_of(habit.name)));
  tenant.set_weight(habit.tenant_weight);
  co_await admin.call(admin::kCreateTenant, tenant);
  pb::OfferRequest offer;
  offer.set_snapshot("image@gold");
  offer.set_all(true);
  co_await admin.call(admin::kOffer, offer);
}

}  // namespace

Duration Tally::percentile(double share) const {
  if (latencies.empty()) return 1h;
  return latencies[static_cast<size_t>(share * static_cast<double>(latencies.size() - 1))];
}

double Tally::fairness() const {
  double squares = 0;
  for (const auto& [disk, count] : by_disk) squares += std::pow(count, 2);
  return std::pow(latencies.size(), 2) / static_cast<double>(by_disk.size()) / squares;
}

std::string Crowd::disk_name(std::string_view habit, size_t index) {
  return fmt::format("{}-{:04}", habit, index + 1);
}

Task<> Crowd::make_image() {
  data_ = Bytes::allocate(kMiB);
  // It starts with blocks that differ, and each of the rest has the start of the first.
  stage_.random.fill({data_.mutable_data(), kVariedBytes});
  for (uint64_t at = 0; at < data_.size(); at += kBlockBytes) {
    if (at < kVariedBytes) {
      data_.mutable_data()[at] = 1 + at / kBlockBytes;
    } else {
      std::memset(data_.mutable_data() + at, 0, kBlockBytes);
      std::memcpy(data_.mutable_data() + at, data_.data(), kBlockBytes / 4 - 64);
    }
  }
  pb::CreateDiskRequest disk;
  disk.set_name("image");
  disk.set_size(kImageBytes);
  co_await stage_.admin.call(admin::kCreateDisk, disk);
  NbdClient client = co_await attach_and_open(stage_, "image", Cluster::host_name(0));
  // The image does not compress, so a read takes its full size of caches and links.
  Bytes noise = Bytes::allocate(kMiB);
  for (uint64_t at = 0; at < noise.size(); at += kVariedBytes) {
    std::memcpy(noise.mutable_data() + at, data_.data(), kVariedBytes);
  }
  for (uint64_t offset = 0; offset < kImageDataBytes; offset += kMiB) {
    client.send({.command = nbd::kCmdWrite, .cookie = offset, .offset = offset, .length = kMiB},
                noise);
    CHECK((co_await client.receive()).error == 0);
  }
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("image@gold");
  co_await stage_.admin.call(admin::kCreateSnapshot, snapshot);
}

Task<> Crowd::add(Habit habit) {
  if (habits_.empty()) co_await make_image();
  if (habit.tenant_weight != 0) co_await make_tenant(stage_.admin, habit);
  pb::CloneRequest clone;
  clone.set_snapshot("image@gold");
  clone.set_name(habit.name);
  clone.set_count(habit.disks);
  co_await stage_.admin.call(admin::kClone, clone);
  const Habit& kept = habits_.emplace_back(std::move(habit));
  std::vector<Task<>> openings;
  openings.reserve(kept.disks);
  for (size_t i = 0; i < kept.disks; ++i) {
    const size_t host =
        kept.hosts.empty() ? i % stage_.plan.hosts : kept.hosts[i % kept.hosts.size()];
    openings.push_back(open(desktops_.emplace_back(kept, disk_name(kept.name, i)), host));
  }
  co_await run_all(stage_.env, std::move(openings), kOpenedAtOnce);
}

Task<> Crowd::open(Desktop& desktop, size_t host) {
  desktop.client = co_await attach_and_open(stage_, desktop.disk, Cluster::host_name(host));
}

void Crowd::start() {
  for (Desktop& desktop : desktops_) start(desktop);
}

void Crowd::start(Desktop& desktop) {
  TaskGroup& tasks = desktop.tasks.emplace(stage_.env);
  tasks.spawn(receive(desktop));
  if (desktop.habit.reads > 0) tasks.spawn(send(desktop, kReads, desktop.habit.reads));
  if (desktop.habit.writes > 0) tasks.spawn(send(desktop, kWrites, desktop.habit.writes));
}

Task<> Crowd::restart(std::string habit, std::vector<size_t> hosts) {
  std::vector<Task<>> restarts;
  for (Desktop& desktop : desktops_) {
    if (desktop.habit.name == habit)
      restarts.push_back(restart(desktop, stage_.random.pick(hosts)));
  }
  co_await run_all(stage_.env, std::move(restarts));
}

Task<> Crowd::restart(Desktop& desktop, size_t host) {
  desktop.tasks.reset();
  desktop.due.clear();
  desktop.in_flight = {};
  co_await open(desktop, host);
  submit(desktop, kWrites, stage_.world.now());
  const uint64_t first_write = desktop.cookies;
  start(desktop);
  while (desktop.due.contains(first_write)) co_await desktop.answered.wait();
}

void Crowd::submit(Desktop& desktop, Kind kind, Duration due) {
  const uint32_t bytes = kind == kReads ? kBlockBytes : desktop.habit.write_bytes;
  const uint64_t first = kind == kReads ? 0 : kImageDataBytes / bytes;
  const uint64_t end = (kind == kReads ? kImageDataBytes : kImageBytes) / bytes;
  ++desktop.in_flight[kind];
  desktop.due[++desktop.cookies] = {due, kind};
  desktop.client->send(
      {.command = kind == kReads ? nbd::kCmdRead : nbd::kCmdWrite,
       .cookie = desktop.cookies,
       .offset = stage_.random.between(first, end - 1) * bytes,
       .length = bytes},
      kind == kReads ? Bytes() : data_.slice(desktop.habit.compresses ? kVariedBytes : 0, bytes));
}

Task<> Crowd::send(Desktop& desktop, Kind kind, double rate) {
  for (Duration due = stage_.world.now();;) {
    const double chance = std::ldexp(static_cast<double>(stage_.random() | 1), -64);
    due += from_seconds(-std::log(chance) / rate);
    if (due > stage_.world.now()) co_await stage_.env.sleep(due - stage_.world.now());
    while (desktop.in_flight[kind] >= desktop.habit.depth) co_await desktop.answered.wait();
    submit(desktop, kind, due);
  }
}

// Until its host dies.
Task<> Crowd::receive(Desktop& desktop) {
  while (const Result<NbdClient::Reply> reply = co_await attempt(desktop.client->receive())) {
    CHECK(reply->error == 0);
    const auto [due, kind] = desktop.due.extract(reply->cookie).mapped();
    desktop.answers.push_back({stage_.world.now(), stage_.world.now() - due, kind});
    --desktop.in_flight[kind];
    desktop.answered.notify_all();
  }
}

Tally Crowd::tally(std::string_view habit, Kind kind, Duration from, Duration to) const {
  Tally tally;
  for (size_t disk = 0; disk < desktops_.size(); ++disk) {
    const Desktop& desktop = desktops_[disk];
    if (desktop.habit.name != habit) continue;
    uint64_t& count = tally.by_disk[disk];
    for (auto at = std::ranges::lower_bound(desktop.answers, from, {}, &Answer::at);
         at != desktop.answers.end() && at->at < to; ++at) {
      if (at->kind != kind) continue;
      tally.latencies.push_back(at->took);
      ++count;
    }
  }
  std::ranges::sort(tally.latencies);
  return tally;
}

}  // namespace millpond::sim
