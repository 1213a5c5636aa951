#include "storage/cleaner/executor.h"

#include "protocol/meta/copied_store.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kDropsPerCommit = 100;
// A round waits for its orders, and guests for the next round.
constexpr Duration kLeastPatience = 2s;

// Cancelling a call does not stop its work, which so needs a limit of its own.
template <class Job, class Done>
Task<Done> in_time(Env& env, const Remote<LayerWriter>& writer,
                   Task<Done> (LayerWriter::*work)(Job), Job job) {
  return writer.call_once_served(env, [work, job = std::move(job)](LayerWriter& there) {
    return with_timeout(there.env(), kWorkTimeout, (there.*work)(job));
  });
}

void forget_pages(map::PageCache& pages, const pool::StoredSegment& segment) {
  for (uint32_t slot = 0; slot < segment.blocks; ++slot) {
    pages.forget(map::PageCache::page_key({segment.id, segment.group, slot}));
  }
}

}  // namespace

Task<pb::Cleaned> Executor::carry_out(const Census::Layer& layer, pb::Cleaning order) {
  order.set_disk(layer.record.disk());
  order.set_layer(layer.record.id());
  if (!takes_orders(layer)) throw Error(Code::kBusy, "an earlier order is late");
  if (!layer.owner.empty()) co_return co_await send_to_owner(layer.owner, std::move(order));
  LayerWriter::Job job{order, options_.is_of_image(order.layer()),
                       order.converts() || order.recompresses() ? host_for_keys("") : ""};
  const auto [cleaned, committed] =
      co_await in_time(network_.env(), writer_, &LayerWriter::carry_out, std::move(job));
  cleaned_bytes_ += cleaned.written_bytes();
  if (!cleaned.emptied().empty()) co_await change_notifier_.announce(order.layer(), committed);
  co_await erase_emptied(cleaned);
  co_return cleaned;
}

bool Executor::takes_orders(const Census::Layer& layer) const {
  const auto resting = resting_until_.find(layer.record.id());
  return !late_owners_.contains(layer.owner) &&
         (resting == resting_until_.end() || network_.env().now() >= resting->second);
}

Task<pb::Cleaned> Executor::send_to_owner(std::string owner, pb::Cleaning order) {
  const auto pending_order = std::make_shared<PendingOrder>();
  orders_.spawn(run_pending_order(owner, std::move(order), pending_order));
  co_await pending_order->done.wait_until(network_.env().now() + kLeastPatience + 4 * usual_.get());
  if (!pending_order->result) {
    probe("cleaner.order_left_running");
    pending_order->is_late = true;
    late_owners_.insert(std::move(owner));
    throw Error(Code::kBusy, "its owner is late with an order");
  }
  co_return unwrap(std::move(*pending_order->result));
}

Task<> Executor::run_pending_order(std::string owner, pb::Cleaning order,
                                   std::shared_ptr<PendingOrder> pending_order) {
  Env& env = network_.env();
  const Time began = env.now();
  rpc::Caller& host = network_.peer(owner, kOrderLane);
  if (order.absorb() != 0) host.vouch({rpc::Right::Kind::kAbsorb, 0, order.absorb()});
  if (order.new_parent() != 0) {
    host.vouch(
        {rpc::Right::Kind::kFlatten, static_cast<uint32_t>(order.disk()), order.new_parent()});
  }
  Result<pb::Cleaned> cleaned = co_await attempt(host.call(kClean, order, kWorkTimeout));
  const Duration took = env.now() - began;
  if (cleaned) {
    probe("cleaner.by_owner");
    usual_.after(std::max(took, usual_.get() - usual_.get() / 16));
    if (const Result<> erased = co_await attempt(erase_emptied(*cleaned)); !erased) {
      cleaned = std::unexpected(erased.error());
    }
  } else if (pending_order->is_late) {
    std::erase_if(resting_until_, [&](const auto& each) { return each.second <= env.now(); });
    resting_until_[order.layer()] = env.now() + took;
  }
  if (pending_order->is_late) late_owners_.erase(late_owners_.find(owner));
  pending_order->result = std::move(cleaned);
  pending_order->done.notify_all();
}

Task<> Executor::erase_emptied(const pb::Cleaned& cleaned) {
  std::vector<pool::StoredSegment> emptied;
  for (const pb::Segment& segment : cleaned.emptied()) emptied.push_back(from_message(segment));
  return erase(std::move(emptied));
}

// A host keeps the keys that it is given, so it must be trusted with all or else own the disk.
std::string Executor::host_for_keys(const std::string& owner) const {
  const std::vector<std::string> hosts = options_.trusted_hosts();
  return hosts.empty() ? owner : hosts[network_.env().random() % hosts.size()];
}

Task<LayerWriter::Filled> Executor::fill(LayerWriter::Filling job) {
  job.host = host_for_keys(job.host);
  return in_time(network_.env(), writer_, &LayerWriter::fill, std::move(job));
}

Task<> Executor::drop(std::vector<const Census::Layer*> layers) {
  for (const auto piece : in_pieces(layers, kDropsPerCommit)) {
    meta::Transaction transaction(tools_.meta);
    for (const Census::Layer* layer : piece) {
      const meta::Key<pb::Layer> key = meta::layers() / layer->record.id();
      transaction.expect(key, layer->revision);
      transaction.erase(key);
    }
    if (co_await transaction.commit()) probe("cleaner.dropped_layers");
  }
}

Task<> Executor::erase(std::vector<pool::StoredSegment> segments) {
  if (segments.empty()) co_return;
  // Maps are rewritten all the time, and their old pages would otherwise fill the cache.
  std::vector<pool::StoredSegment> with_pages;
  for (const pool::StoredSegment& segment : segments) {
    if (!segment.has_plain_blocks()) continue;
    with_pages.push_back(segment);
    forget_pages(tools_.pages, segment);
    if (tools_.pages.tired(segment.blocks / 4)) co_await tools_.pages.rest();
  }
  writer_.tell([with_pages = std::move(with_pages)](LayerWriter& there) {
    for (const pool::StoredSegment& segment : with_pages) forget_pages(there.pages(), segment);
  });
  co_await meta::await_copy(tools_.meta);
  meta::Reader reader(tools_.meta);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped()) co_return;
  co_await tools_.pool.erase(std::move(segments));
}

}  // namespace millpond::cleaner
