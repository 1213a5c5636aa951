// How disks that nobody writes get rid of their open epochs. After a power cut, a disk with one
// waits for all its logs. See journal/ended-epochs.md.
#include "host/role/owned_disks.h"
#include "protocol/meta/attachments.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

constexpr size_t kUnusedDetachedAtOnce = 16;
constexpr int kLooksForUnused = 6;

// An attachment that is idle only since its client has vanished may be back at any time.
bool has_or_awaits_client(const OwnedDisk& owned) {
  const pb::Disk& disk = owned.disk->record();
  return owned.connections > 0 ||
         std::ranges::any_of(disk.attachments(), [&](const pb::Attachment& each) {
           const bool is_awaited = each.route().empty() || each.is_lost();
           return meta::is_in_use(disk, each) || (meta::is_live(disk, each) && is_awaited);
         });
}

Task<> ignoring_failure(Task<> task) { co_await attempt(std::move(task)); }

}  // namespace

Task<> OwnedDisks::keep_detaching_unused(Duration time) {
  Env& env = context_.env;
  for (;;) {
    co_await env.sleep(time / kLooksForUnused);
    std::vector<Task<>> detaches;
    for (const auto& [id, owned] : held_) {
      const bool is_unused = owned->serving() && !has_or_awaits_client(*owned);
      owned->unused_since = is_unused ? std::min(owned->unused_since, env.now()) : kNever;
      if (owned->unused_since > env.now() - time) continue;
      detaches.push_back(ignoring_failure(detach_if_settled(owned)));
    }
    co_await run_all(env, std::move(detaches), kUnusedDetachedAtOnce);
  }
}

// A client that comes meanwhile waits only for the commit.
Task<> OwnedDisks::detach_if_settled(std::shared_ptr<OwnedDisk> owned) {
  if (!owned->serving()) co_return;
  const Places::Ref place = ref(owned->disk->record().id());
  if (!co_await owned->disk->settle()) co_return;
  if (!owned->serving() || owned->unused_since == kNever || has_or_awaits_client(*owned)) co_return;
  probe("host.detached_unused");
  owned->enter(OwnedDisk::State::kLeaving);
  co_await attempt(owned->disk->detach());
  if (!owned->disk->has_ended()) owned->enter(OwnedDisk::State::kServing);
}

Task<> OwnedDisks::end_epochs() {
  std::vector<Task<>> ends;
  for (const auto& [id, owned] : held_) {
    if (!owned->serving()) continue;
    ends.push_back(ignoring_failure(see_through(owned, owned->disk->end_epochs())));
  }
  co_await run_all(context_.env, std::move(ends));
}

}  // namespace millpond::host
