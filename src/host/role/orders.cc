#include "host/role/orders.h"

#include <limits>

#include "host/role/visit.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/lifecycle.h"
#include "storage/cleaner/rewrite.h"
#include "storage/pool/copier.h"

namespace millpond::host {
namespace {

// To whoever gives an order, an owner that has just lost the disk is merely the wrong host. And a
// permit that the disk has outrun needs only a new order.
template <class Reply>
Task<Reply> as_owner(Task<Reply> work) {
  try {
    co_return co_await work;
  } catch (const Error& error) {
    if (error.code() != Code::kFenced && error.code() != Code::kNotGiven) throw;
    throw Error(Code::kStale, "{}", error.what());
  }
}

Task<> catch_up_one(OwnedDisks& disks, DiskId disk, const std::map<LayerId, Revision>& layers) {
  const std::shared_ptr<OwnedDisk> owned = disks.find(disk);
  if (owned) co_await attempt(owned->disk->catch_up(layers));
}

Task<pb::CopyReply> copy_blocks(disk::Context& context, pb::CopyRequest request) {
  const Semaphore::Permit memory = co_await context.cleaning.acquire(pool::Copier::kMostBytes);
  pool::Copier copier(context.pool);
  co_return co_await copier.copy(std::move(request));
}

}  // namespace

Orders::Orders(disk::Context& context, OwnedDisks& disks, Clients& clients, Attaching& attaching,
               Exports& exports)
    : context_(context),
      disks_(disks),
      clients_(clients),
      attaching_(attaching),
      exports_(exports),
      cuts_(context.env, disks) {
  const auto handle = [this](auto method, auto handler) {
    router_.on(method, [this, handler](auto order) {
      return as_owner((this->*handler)(std::move(order)));
    });
  };
  handle(control::kAttach, &Orders::attach);
  handle(control::kRenewAcceptance, &Orders::renew_acceptance);
  handle(control::kDetach, &Orders::detach);
  handle(control::kRequireUnused, &Orders::require_unused);
  handle(control::kDisconnect, &Orders::disconnect);
  handle(control::kConfirmVm, &Orders::confirm_vm);
  handle(control::kVouchForVm, &Orders::vouch_for_vm);
  handle(control::kReleaseVm, &Orders::release_vm);
  router_.on(control::kAttachVm, [this](const pb::VmOrder& order) {
    const auto arrival = attaching_.note_arrival(order);
    return despite_lost_races(
        [this, order, arrival] { return attaching_.attach_vm(order, *arrival); });
  });
  router_.on(control::kExpectVm, [this](const pb::VmOrder& order) {
    const auto arrival = attaching_.note_arrival(order);
    return despite_lost_races(
        [this, order, arrival] { return attaching_.expect_vm(order, *arrival); });
  });
  router_.on(control::kUnplugFromVm, [this](const pb::VmOrder& order) {
    return despite_lost_races([this, order] { return attaching_.unplug_from_vm(order); });
  });
  router_.on(control::kEndVm, std::bind_front(&Attaching::end_vm, &attaching_));
  router_.on(control::kKeepVm, [this](const pb::VmOrder& order) {
    return despite_lost_races([this, order] { return attaching_.keep_vm(order); });
  });
  handle(control::kSnapshot, &Orders::snapshot);
  handle(cleaner::kClean, &Orders::clean);
  handle(cleaner::kLayersChanged, &Orders::catch_up);
  router_.on(pool::kCopy, std::bind_front(copy_blocks, std::ref(context_)));
  handle(control::kRefresh, &Orders::refresh);
  handle(control::kMapPointers, &Orders::map_pointers);
  handle(control::kForgetName, &Orders::forget_name);
  router_.on(control::kCut,
             [this](pb::CutOrder order) { return as_owner(cuts_.take_step(std::move(order))); });
  router_.on(control::kVisitRead, [this](pb::VisitOrder order) {
    return as_owner(read_for_visitor(disks_, std::move(order)));
  });
  router_.on(control::kVisitAllocation, [this](pb::VisitOrder order) {
    return as_owner(allocation_for_visitor(disks_, std::move(order)));
  });
}

Task<pb::Attached> Orders::attach(pb::AttachOrder order) {
  if (order.accept_loss()) {
    context_.acceptances[order.disk()] = context_.env.now() + disk::kAcceptanceLasts;
  }
  // The disk may only seem to be here, if this host has been out of touch.
  if (const std::shared_ptr<OwnedDisk> held = disks_.find(order.disk())) {
    const std::string key = (meta::disks() / order.disk()).text;
    const auto& entries = order.records().entries();
    const auto read = std::ranges::find(entries, key, &pb::Entry::key);
    if (read == entries.end() || read->revision() != held->disk->revision()) {
      co_await attempt(held->disk->refresh());
    }
  }
  if (order.has_seen_term()) co_return co_await attaching_.attach(std::move(order));
  co_await disks_.attach(std::move(order));
  co_return {};
}

Task<pb::Done> Orders::renew_acceptance(pb::RefreshOrder order) {
  const Time now = context_.env.now();
  const auto found = context_.acceptances.find(order.disk());
  if (found != context_.acceptances.end() && now < found->second) {
    found->second = now + disk::kAcceptanceLasts;
  }
  co_return {};
}

Task<pb::Done> Orders::detach(pb::DetachOrder order) {
  const auto update = [this](auto owned, OwnedDisks::Edit edit, meta::Era era) {
    return clients_.update(std::move(owned), clients_.tidying(std::move(edit)), std::move(era));
  };
  co_await disks_.detach(std::move(order), update);
  co_return {};
}

Task<pb::Done> Orders::require_unused(pb::UnusedOrder order) {
  const bool is_disk = order.snapshot().empty();
  co_await (is_disk ? clients_.require_unused(order) : exports_.readers().require_unused(order));
  co_return {};
}

Task<pb::Done> Orders::disconnect(pb::DisconnectOrder order) {
  if (order.has_era()) {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    co_await meta::check_era(reader, meta::Era({order.era(), ""}));
  }
  if (order.has_until_ns() && (order.session() != context_.session ||
                               context_.env.now() > Time(Duration(order.until_ns())))) {
    throw Error(Code::kStale, "the order to disconnect has lapsed");
  }
  co_await clients_.disconnect(order.disk());
  co_return {};
}

Task<pb::Done> Orders::confirm_vm(pb::VmOrder order) {
  // Its writes may then wait for the move as long as that takes.
  if (order.has_arrived()) clients_.note_arrived(order.arrived());
  co_await despite_lost_races([&] { return attaching_.confirm_vm(order); });
  co_return {};
}

Task<pb::Done> Orders::vouch_for_vm(pb::VmOrder order) {
  co_await despite_lost_races([&] { return attaching_.vouch_for_vm(order); });
  co_return {};
}

Task<pb::Done> Orders::release_vm(pb::VmOrder order) {
  co_await attaching_.release_vm(std::move(order));
  co_return {};
}

Task<pb::Done> Orders::snapshot(pb::SnapshotOrder order) {
  const std::shared_ptr<OwnedDisk> owned = co_await disks_.require_owned(order.disk());
  if (meta::is_gone(owned->disk->record()))
    throw Error(Code::kNotFound, "the disk has been removed");
  Time cut_by = kNever;
  if (order.has_cut_by_ns()) {
    cut_by = order.session() == context_.session ? Time(Duration(order.cut_by_ns())) : Time::min();
  }
  co_await owned->disk->snapshot(order.name(), order.intent(), order.temporary(),
                                 meta::era_of(order), cut_by, order.layer(), order.next_layer());
  co_return {};
}

Task<pb::Cleaned> Orders::clean(pb::Cleaning order) {
  const std::shared_ptr<OwnedDisk> owned = disks_.find(order.disk());
  if (!owned) throw Error(Code::kStale, "the disk is not serving on {}", context_.host);
  co_return co_await owned->disk->clean(std::move(order));
}

Task<pb::LayersLoaded> Orders::catch_up(pb::LayersChanged news) {
  const std::map<LayerId, Revision> layers(news.revisions().begin(), news.revisions().end());
  std::vector<Task<>> disks;
  for (const auto& [disk, holder] : context_.links.holders()) {
    disks.push_back(catch_up_one(disks_, disk, layers));
  }
  co_await run_all(context_.env, std::move(disks));
  co_return {};
}

Task<pb::Done> Orders::refresh(pb::RefreshOrder order) {
  exports_.recheck_snapshots();
  if (const std::shared_ptr<OwnedDisk> owned = disks_.find(order.disk())) {
    const Result<> read = co_await attempt(owned->disk->refresh());
    if (!owned->disk->has_ended()) unwrap(read);
  }
  co_return {};
}

Task<pb::Done> Orders::map_pointers(pb::RefreshOrder order) {
  const std::shared_ptr<OwnedDisk> owned = disks_.find(order.disk());
  if (!owned) throw Error(Code::kStale, "the disk is not serving on {}", context_.host);
  co_await owned->disk->map_pointers();
  co_return {};
}

Task<pb::Done> Orders::forget_name(pb::RenameOrder order) {
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  co_await meta::check_era(reader, meta::era_of(order));
  const std::shared_ptr<OwnedDisk> owned = co_await disks_.require_owned(order.disk());
  Revision& through = owned->doubtful_names[order.name()];
  through = order.has_revision() ? std::max<Revision>(through, order.revision())
                                 : std::numeric_limits<Revision>::max();
  co_return {};
}

}  // namespace millpond::host
