#include "node/pool/service.h"

#include <spdlog/spdlog.h>

#include "node/pool/borrower.h"
#include "node/pool/copies.h"
#include "node/pool/grants.h"
#include "node/pool/layer_listing.h"
#include "node/pool/leaving.h"
#include "node/pool/repairer.h"
#include "node/pool/settler.h"
#include "node/pool/versions.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/prober.h"
#include "protocol/keys/methods.h"
#include "protocol/pool/space.h"
#include "protocol/pool/unrecoverable.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {

namespace {

constexpr uint64_t kMaxQueuedBytes = 256 * kMiB;
constexpr uint32_t kPieceBlocks = 64;
constexpr size_t kMostIncompleteReported = 256;
constexpr Duration kLongestLogStart = 20s;

// The requests of one run of Service::serve.
class Handlers {
 public:
  Handlers(rpc::Network& network, cluster::Directory& directory, meta::Client meta, Store& store,
           Borrower& borrower, const Options& options, BootId boot)
      : env_(network.env()),
        store_(store),
        borrower_(borrower),
        boot_(std::move(boot)),
        queue_limit_(options.pace.limit == 0 ? kMaxQueuedBytes
                                             : std::min(kMaxQueuedBytes, 2 * options.pace.limit)),
        peers_(network, directory),
        repairer_(store, peers_, meta, options.audit_rest),
        versions_(meta),
        reads_(env_, store, repairer_, boot_, options.shards),
        reads_home_(options.reads, env_, reads_),
        copies_(peers_, meta, store, repairer_, router_) {
    reads_.route(router_);
    route(pool::kWrite, &Handlers::write);
    route(pool::kWriteStraight, &Handlers::write);
    route(pool::kWriteByReference, &Handlers::write_by_reference);
    route(pool::kPing, &Handlers::ping);
    route(pool::kInventory, &Handlers::inventory);
    route(pool::kChanges, &Handlers::changes);
    route(pool::kListLayers, &Handlers::layers);
    route(pool::kErase, &Handlers::erase);
    route(pool::kMend, &Handlers::mend);
    route(pool::kCatchUp, &Handlers::catch_up);
    require_grants(router_, meta);
  }

  rpc::Router& router() { return router_; }
  Repairer& repairer() { return repairer_; }
  pool::Peers& peers() { return peers_; }

 private:
  template <class Method, class Reply, class Request>
  void route(Method method, Task<Reply> (Handlers::*handler)(Request)) {
    router_.on(method,
               [this, handler](Request request) { return (this->*handler)(std::move(request)); });
  }

  void check_addressee(NodeId node) const {
    if (node != store_.id()) refuse_addressee(node);
  }

  bool is_backlogged() const { return store_.queued_bytes() >= queue_limit_; }

  NewSegment admit(const pool::Transfer& transfer) {
    check_addressee(transfer.node);
    if (is_backlogged()) throw Error(Code::kBusy, "too many segments are waiting to be written");
    if (transfer.purpose != pool::Purpose::kUpkeep) repairer_.count_guest_request();
    return {.name = {transfer.address.group, transfer.address.segment},
            .group_version = transfer.group_version,
            .fill_limit = overfill_limit(store_.capacity_bytes(), transfer.purpose),
            .is_upkeep = transfer.purpose == pool::Purpose::kUpkeep,
            .is_awaited = transfer.purpose == pool::Purpose::kGuest};
  }

  Task<pb::PoolDone> write_by_reference(Bytes request) {
    const pool::Transfer transfer = pool::decode_transfer(request);
    co_return co_await borrower_.put(
        admit(transfer), pool::decode_references(request.slice(sizeof transfer), transfer.count));
  }

  Task<pb::PoolDone> write(Bytes request) {
    const pool::Transfer transfer = pool::decode_transfer(request);
    NewSegment segment = admit(transfer);
    segment.blocks = pool::decode_blocks(request.slice(sizeof transfer), transfer.count);
    for (uint32_t slot = 0; slot < transfer.count; ++slot) {
      check_arrival(segment.name.address(slot), segment.blocks[slot]);
      if (slot % (4 * kPieceBlocks) == 4 * kPieceBlocks - 1) co_await env_.sleep(0ns);
    }
    if (transfer.address.segment.is_straight()) {
      co_await versions_.confirm(segment.name.group, segment.group_version);
    }
    co_await store_.put(std::move(segment));
    co_return pb::PoolDone();
  }

  Task<pb::PoolPingReply> ping(pb::PoolPingRequest request) {
    check_addressee(request.node());
    if (store_.drive().is_stalled())
      throw Error(Code::kUnavailable, "the pool's device has stalled");
    if (request.reads_drive()) co_await store_.drive().read(0, kBlockBytes);
    pb::PoolPingReply reply;
    reply.set_backlogged(is_backlogged());
    co_return reply;
  }

  Task<pb::InventoryReply> inventory(pb::InventoryRequest request) {
    check_addressee(request.node());
    // What is still being written is not committed, so only one who copies must wait for it.
    if (!request.copies_nothing()) {
      versions_.forget(request.group());
      co_await store_.finish_writes(request.group());
    }
    pb::InventoryReply reply;
    reply.set_boot(boot_);
    reply.set_segments(
        pool::encode_segments(store_.list({request.group(), pool::id_of(request.from())},
                                          std::min(request.limit(), pool::kInventoryPage))));
    co_return reply;
  }

  Task<pb::ChangesReply> changes(pb::ChangesRequest request) {
    check_addressee(request.node());
    co_return store_.feed().answer(request, boot_);
  }

  Task<pb::ListLayersReply> layers(pb::ListLayersRequest request) {
    check_addressee(request.node());
    co_return list_layers(store_, request);
  }

  Task<pb::PoolDone> erase(pb::EraseRequest request) {
    check_addressee(request.node());
    std::vector<Name> names;
    for (const pool::StoredSegment& segment : pool::decode_segments(request.segments())) {
      names.push_back({segment.group, segment.id});
    }
    co_await store_.erase(std::move(names));
    co_return pb::PoolDone();
  }

  Task<pb::PoolDone> mend(pb::MendRequest request) {
    check_addressee(request.node());
    repairer_.suspect({request.group(), pool::id_of(request.segment())});
    co_return pb::PoolDone();
  }

  Task<pb::CatchUpReply> catch_up(pb::CatchUpRequest request) {
    check_addressee(request.node());
    pb::CatchUpReply reply = co_await repairer_.catch_up(std::move(request));
    reply.set_boot(boot_);
    co_return reply;
  }

  Env& env_;
  Store& store_;
  Borrower& borrower_;
  BootId boot_;
  uint64_t queue_limit_;
  pool::Peers peers_;
  Repairer repairer_;
  Versions versions_;
  Reads reads_;
  Remote<Reads>::Home reads_home_;
  rpc::Router router_;
  Copies copies_;
};

Task<> wipe_once_hosts_pack(Store& store, cluster::Directory& directory) {
  while (directory.view().level() < cluster::kOldestLevel) co_await directory.changed().wait();
  co_await store.keep_wiped();
}

}  // namespace

struct Service::State {
  rpc::Network& network;
  Options options;
  BootId boot;
  std::unique_ptr<Store> store;
  Remote<Settler> settler{};
  bool serves = false;
};

Service::Service(std::unique_ptr<State> state) : state_(std::move(state)) {}
Service::~Service() = default;

Task<std::unique_ptr<Service>> Service::open(rpc::Network& network, Options options, BootId boot) {
  std::unique_ptr<Store> store = co_await Store::open(
      network.env(), options.path, options.size_if_new, options.pace, options.id_if_new);
  store->offer_segments_to(options.cache);
  co_return std::unique_ptr<Service>(new Service(
      std::make_unique<State>(network, std::move(options), std::move(boot), std::move(store))));
}

drive::WatchedFile& Service::drive() const { return state_->store->drive(); }
Store& Service::store() const { return *state_->store; }
NodeId Service::id() const { return state_->store->id(); }
uint64_t Service::salt() const { return state_->store->salt(); }
logstore::Pins Service::pins() const { return state_->store->pins(); }

Task<> Service::finish_settling() const {
  State& state = *state_;
  Env& env = state.network.env();
  if (state.serves) {
    co_return co_await state.settler.call(env, [](Settler& settler) { return settler.finish(); });
  }
  // Settling needs no manager, and none may have answered since the start.
  if (state.store->unsettled().empty()) co_return;
  Borrower borrower(env, *state.store, state.options.lender, state.options.log_path);
  co_await with_timeout(env, kLongestLogStart, borrower.reconcile());
  Settler settler(env, *state.store, state.options.lender, [](const Name& /*damaged*/) {});
  TaskGroup background(env);
  background.spawn(borrower.return_pins());
  background.spawn(settler.run());
  co_await settler.finish();
}

pb::PoolReport Service::report() const {
  const Store& store = *state_->store;
  pb::PoolReport report;
  report.set_node(store.id());
  report.set_boot(state_->boot);
  report.set_used_bytes(store.used_bytes());
  report.set_segments(store.segment_count());
  report.set_capacity_bytes(store.capacity_bytes());
  report.set_size_bytes(store.size_bytes());
  report.set_unsettled_bytes(store.unsettled_bytes());
  report.set_unencrypted_bytes(store.unencrypted_bytes());
  report.set_unwiped(!store.is_wiped());
  report.set_device_written_bytes(store.bytes_written());
  report.set_failure(store.failure().empty() ? store.drive().failure() : store.failure());
  *report.mutable_drive() = store.drive().vitals();
  for (const auto& [id, group] : store.groups()) {
    if (group.bytes > 0) (*report.mutable_group_bytes())[id] = group.bytes;
  }
  std::vector<pool::StoredSegment> incomplete;
  std::vector<pool::StoredSegment> unrecoverable;
  for (const auto& [name, bad_block] : store.bad_blocks()) {
    if (!bad_block.is_unrecoverable && store.blocks_in(name) > 0) {
      (*report.mutable_damaged_bytes())[name.group] += store.describe(name).bytes();
    }
    if (bad_block.is_unrecoverable && unrecoverable.size() < pool::kMostUnrecoverableReported) {
      unrecoverable.push_back(store.describe(name));
    }
    if (bad_block.is_incomplete && incomplete.size() < kMostIncompleteReported) {
      incomplete.push_back(store.describe(name));
    }
  }
  report.set_unrecoverable(pool::encode_segments(unrecoverable));
  report.set_incomplete(pool::encode_segments(incomplete));
  return report;
}

bool Service::has_older_format() const { return state_->store->has_older_format(); }

Task<> Service::join(cluster::Directory& directory) {
  while (directory.view().cluster() == 0) co_await directory.changed().wait();
  co_await state_->store->join_cluster(directory.view().cluster());
}

Task<> Service::serve(std::unique_ptr<Listener> listener, cluster::Directory& directory,
                      meta::Client meta, std::function<void(rpc::Router&)> route_rest) {
  State& state = *state_;
  co_await join(directory);
  Borrower borrower(meta.env, *state.store, state.options.lender, state.options.log_path);
  co_await borrower.reconcile();
  Handlers handlers(state.network, directory, meta, *state.store, borrower, state.options,
                    state.boot);
  Settler settler(meta.env, *state.store, state.options.lender,
                  std::bind_front(&Repairer::suspect, &handlers.repairer()));
  const Remote<Settler>::Home settler_home(state.settler, meta.env, settler);
  state.serves = true;
  state.store->drive().watch();
  cluster::answer_echoes(handlers.router());
  handlers.router().on(cluster::kTryDrive, std::bind_front(&drive::WatchedFile::try_now, &drive()));
  handlers.router().on(keys::kOfferKeystore,
                       std::bind_front(&Store::offer_keystore, state.store.get()));
  handlers.router().on(keys::kMergeKeyTable,
                       std::bind_front(&Store::merge_key_table, state.store.get()));
  if (route_rest) route_rest(handlers.router());
  handlers.router().on(cluster::kNodeFigures, [&](const pb::FiguresRequest& /*request*/) {
    pb::Figures figures;
    *figures.mutable_pool() = report();
    figures.mutable_pool()->clear_group_bytes();
    figures.mutable_pool()->clear_incomplete();
    figures.mutable_pool()->clear_unrecoverable();
    figures.mutable_pool()->clear_damaged_bytes();
    figures.mutable_pool()->set_repaired_bytes(handlers.repairer().repaired_bytes());
    return cluster::stamped(meta.env, std::move(figures));
  });
  const rpc::Server server(state.network, std::move(listener), handlers.router());
  TaskGroup background(meta.env);
  background.spawn(borrower.return_pins());
  background.spawn(settler.run());
  background.spawn(borrower.keep_sound_blocks());
  background.spawn(wipe_once_hosts_pack(*state.store, directory));
  background.spawn(handlers.repairer().scrub(state.options.scrub_period));
  co_await drop_groups_left(*state.store, handlers.peers(), meta, state.boot,
                            state.options.await_unneeded);
}

}  // namespace millpond::poolstore
