#include "node/log/service.h"

#include "node/log/auditor.h"
#include "node/log/compactor.h"
#include "node/log/continuity.h"
#include "node/log/debt.h"
#include "node/log/fences.h"
#include "node/log/fetcher.h"
#include "node/log/grants.h"
#include "node/log/peers.h"
#include "node/log/reclaimer.h"
#include "node/log/reservations.h"
#include "node/log/sessions.h"
#include "node/log/skipped.h"
#include "node/log/suspects.h"
#include "node/log/wiper.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/prober.h"
#include "protocol/log/confirmation.h"
#include "protocol/log/listing.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/probe.h"
#include "storage/admission/rate_controller.h"
#include "storage/admission/tenant_shares.h"

namespace millpond::logstore {
namespace {

using log::Verdict;
using ConnectionPtr = std::shared_ptr<rpc::Connection>;

// The log as recovery found it.
struct Storage {
  Storage(Device opened, const Options& options)
      : device(std::move(opened)),
        space(device.layout()),
        index(space),
        lender(device.layout(), space, index, options.pins),
        overflow(options.overflow, options.node, space, index) {
    device.read_overflow_through(std::bind_front(&Overflow::read, &overflow));
  }

  Device device;
  Space space;
  Index index;
  Lender lender;
  Overflow overflow;
};

}  // namespace

class Service::State {
 public:
  State(rpc::Network& network, Options options, std::unique_ptr<Storage> storage, Recovered start);

  pb::LogReport report();
  Task<uint64_t> audit() {
    const uint64_t superblocks = co_await storage_->device.audit();
    co_return superblocks + co_await auditor_.audit();
  }
  drive::WatchedFile& drive() const { return storage_->device.drive(); }
  Task<> keep_wiped() { return wiper_.run(); }
  Storage& storage() const { return *storage_; }
  Task<> catch_up(meta::Client meta);
  Task<> fence_before(uint32_t leap, meta::Client meta);
  Task<> serve(std::unique_ptr<Listener> listener, meta::Client meta, meta::Client uncopied);

 private:
  void append(bool packed, const ConnectionPtr& from, const Bytes& message);
  uint64_t store(bool packed, const std::shared_ptr<Peer>& peer, log::Record record);
  std::optional<Verdict> judge(std::string_view boot, DiskId disk, uint32_t term) const;
  bool has_had_its_part(SessionId session, uint64_t bytes) const;
  bool may_release(const rpc::Connection& from, DiskId disk) const;
  void answer_or_overflow(std::span<const Append> appends, Verdict verdict);
  void answer(std::span<const Append> appends, Verdict verdict);
  const std::string& failure() const;
  pb::Vitals vitals() const;
  admission::Grant grant(Time now);
  Task<> time_drive();
  Task<pb::RenewReply> renew(pb::RenewRequest request);
  void confirm(const ConnectionPtr& from, const Bytes& message);
  Task<pb::SurveyReply> survey(pb::SurveyRequest request);
  Task<pb::Leap> fence_when_asked(meta::Client meta, pb::Leap leap);

  rpc::Network& network_;
  Env& env_;
  Options options_;
  std::unique_ptr<Storage> storage_;
  Index& index_;
  Continuity continuity_;
  Fences fences_;
  Sessions sessions_;
  Reservations reservations_;
  admission::RateController rate_controller_;
  admission::TenantShares tenants_;
  admission::LagMeter lag_{env_};
  Debt debt_;
  Fetcher fetcher_;
  Peers peers_;
  Writer writer_;
  LiveFloor live_floor_;
  Reclaimer reclaimer_;
  Compactor compactor_;
  Repairer repairer_;
  Auditor auditor_;
  Suspects suspects_;
  Wiper wiper_;
  rpc::Router router_;
  Remote<Lender>::Home lending_;
};

Service::State::State(rpc::Network& network, Options options, std::unique_ptr<Storage> storage,
                      Recovered start)
    : network_(network),
      env_(network.env()),
      options_(std::move(options)),
      storage_(std::move(storage)),
      index_(storage_->index),
      continuity_(storage_->device.layout(), storage_->space, index_, start.unbroken_from),
      fences_(env_.now()),
      rate_controller_(env_.now()),
      debt_(storage_->space, index_),
      fetcher_(env_, storage_->device, index_),
      peers_(env_),
      writer_(env_, storage_->device, storage_->space, index_, std::move(start),
              std::bind_front(&State::answer_or_overflow, this)),
      live_floor_(env_, storage_->device, storage_->space),
      reclaimer_(env_, options_.node, storage_->space, index_, writer_, live_floor_),
      compactor_(env_, storage_->device, storage_->space, index_, writer_),
      repairer_(network, options_.other_logs, storage_->space, index_, writer_),
      auditor_(env_, storage_->device, storage_->space, index_, writer_, reclaimer_, repairer_),
      suspects_(env_, writer_, options_.node, options_.boot),
      wiper_(env_, storage_->device, storage_->space, writer_, compactor_),
      lending_(options_.lender, env_, storage_->lender) {
  router_.on(log::kAppend, std::bind_front(&State::append, this, false));
  router_.on(log::kAppendRun, std::bind_front(&State::append, this, false));
  router_.on(log::kAppendPacked, std::bind_front(&State::append, this, true));
  router_.on(log::kRenew, std::bind_front(&State::renew, this));
  router_.on(log::kConfirm, std::bind_front(&State::confirm, this));
  router_.on(log::kSurvey, std::bind_front(&State::survey, this));
  router_.on(log::kFetch, [this](pb::FetchRequest request) {
    if (request.node() != 0 && request.node() != options_.node) {
      throw Error(Code::kUnavailable, "node {:x} is no longer at this address", request.node());
    }
    return fetcher_.fetch(std::move(request));
  });
  cluster::answer_echoes(router_);
  router_.on(cluster::kTryDrive,
             std::bind_front(&drive::WatchedFile::try_now, &storage_->device.drive()));
  router_.on(cluster::kNodeFigures, [this](const pb::FiguresRequest& /*request*/) {
    pb::Figures figures;
    *figures.mutable_log() = report();
    figures.mutable_log()->clear_renewals();
    figures.set_all_hosts_poll(true);
    return cluster::stamped(env_, std::move(figures));
  });
  router_.on(log::kStillHere, [this](const ConnectionPtr& from, const pb::StillHere& here) {
    sessions_.note_life(here.session(), env_.now());
    if (!here.heard_manager()) return;
    Peer& peer = *peers_.of(from);
    peer.session = here.session();
    peer.bytes_since_manager = 0;
  });
  router_.on(log::kRelease, [this](const ConnectionPtr& from, const pb::Release& release) {
    peers_.of(from)->bytes_since_manager = 0;
    reservations_.unreleased(peers_.of(from)->session, env_.now()) = 0;
    if (has_skipped_records(options_.node, index_, release)) {
      probe("log.release_awaits_report");
      reclaimer_.hurry(release.disk());
    } else if (may_release(*from, release.disk())) {
      index_.release(release);
    }
  });
  require_grants(router_);
}

// A host speaks only for a disk that, as far as this log knows, has had no later owner. Fences do
// not outlast a restart, but records do. Whatever is not released here is found by the reclaimer.
bool Service::State::may_release(const rpc::Connection& from, DiskId disk) const {
  if (!from.peer().is_host()) return true;
  const std::optional<uint32_t> term = from.granted(log::right_to(disk, 0).name());
  const Index::Disk* held = index_.find(disk);
  return term && !fences_.is_fenced(disk, *term) &&
         (held == nullptr || log::term_of(held->epochs.rbegin()->first) <= *term);
}

// A host that has lost the managers or the pools can release nothing, and may fill the log before
// it knows. So between two of their answers it leaves the other hosts as much room as it takes.
bool Service::State::has_had_its_part(SessionId session, uint64_t bytes) const {
  const Space& space = storage_->space;
  if (session == 0 || bytes < space.whole_bytes() / 16) return false;
  const double taken = space.fill() * static_cast<double>(space.ordinary_bytes());
  return bytes + static_cast<uint64_t>(taken) > space.whole_bytes() &&
         sessions_.has_rival(session, env_.now());
}

// The answer to all of that term's appends, if none is to be written.
std::optional<Verdict> Service::State::judge(std::string_view boot, DiskId disk,
                                             uint32_t term) const {
  if (boot != options_.boot) return Verdict::kWrongBoot;
  if (fences_.is_fenced(disk, term)) return Verdict::kFenced;
  if (!writer_.failure().empty()) return Verdict::kFailed;
  return std::nullopt;
}

// The records of a run are of one disk and term, but a host is not trusted for that.
void Service::State::append(bool packed, const ConnectionPtr& from, const Bytes& message) {
  if (message.size() < log::kBootIdBytes) throw Error(Code::kDamaged, "an append is cut short");
  const std::shared_ptr<Peer> peer = peers_.of(from);
  uint64_t& unreleased = reservations_.unreleased(peer->session, env_.now());
  std::optional<std::pair<DiskId, uint32_t>> judged;
  std::optional<Verdict> refusal;
  Bytes rest = message.slice(log::kBootIdBytes);
  do {
    log::Record record =
        packed ? log::packed_record(std::exchange(rest, {})) : log::take_record(rest);
    const log::RecordHeader& header = record.header;
    const std::pair owner(header.disk, log::term_of(header.epoch));
    if (std::exchange(judged, owner) != owner) {
      require_grant(*from, owner.first, owner.second);
      refusal = judge(message.text().substr(0, log::kBootIdBytes), owner.first, owner.second);
    }
    if (refusal) {
      peers_.acknowledge(peer, {header.disk, header.epoch, header.seq, *refusal});
    } else {
      unreleased += store(packed, peer, std::move(record));
    }
  } while (!rest.empty());
}

// Gives the bytes that the record will take in the log.
uint64_t Service::State::store(bool packed, const std::shared_ptr<Peer>& peer, log::Record record) {
  const log::RecordHeader& header = record.header;
  const Entry* held = index_.find(header.disk, header.epoch, header.seq);
  if (held != nullptr && !held->lost) {
    probe("log.duplicate");
    peers_.acknowledge(peer, {header.disk, header.epoch, header.seq, Verdict::kDurable});
    return 0;
  }
  const bool is_recopied = header.mark == header.seq;
  const bool is_write = header.recovery == 0 && header.kind != log::Kind::kZero && !is_recopied;
  if (is_write && has_had_its_part(peer->session, peer->bytes_since_manager)) {
    probe("log.host_had_its_part");
    peers_.acknowledge(peer, {header.disk, header.epoch, header.seq, Verdict::kFull});
    return 0;
  }
  const Claim claim = header.seq == header.mark + 1 ? Claim::kFront : Claim::kOrdinary;
  Listing listing = Listing::of(header);
  if (packed) listing.entry.packed_sectors = record.data.size() / kSectorBytes;
  peer->bytes_since_manager += listing.stored_bytes();
  if (listing.entry.pieces) storage_->device.expect_pieces();
  writer_.submit(
      {listing, std::move(record.data), header.recovery != 0 ? Claim::kRecovery : claim, peer});
  return listing.stored_bytes();
}

void Service::State::answer_or_overflow(std::span<const Append> appends, Verdict verdict) {
  if (verdict != Verdict::kFull) return answer(appends, verdict);
  for (const Append& append : appends) {
    if (!storage_->overflow.take(append)) answer({&append, 1}, verdict);
  }
}

void Service::State::answer(std::span<const Append> appends, Verdict verdict) {
  const Time now = env_.now();
  for (const Append& append : appends) {
    if (!append.from) continue;
    const Listing& listing = append.listing;
    peers_.acknowledge(append.from, {listing.disk, listing.epoch, listing.entry.seq, verdict});
    if (verdict == Verdict::kDurable) {
      reclaimer_.note_stored(listing.disk, append.from->connection, now);
      rate_controller_.note_stored(listing.disk, listing.credits());
      if (is_small(listing.entry)) options_.small_records.add(listing.stored_bytes());
    }
  }
}

const std::string& Service::State::failure() const {
  return writer_.failure().empty() ? storage_->device.drive().failure() : writer_.failure();
}

pb::Vitals Service::State::vitals() const {
  const Space& space = storage_->space;
  const Layout& layout = storage_->device.layout();
  pb::Vitals vitals = storage_->device.drive().vitals();
  const bool is_short = space.capacity_bytes() < uint64_t{layout.chunks} * layout.chunk_bytes;
  vitals.set_file_system_full(is_short || vitals.unwritable());
  if (is_short && space.ordinary_bytes() <= layout.chunk_bytes) vitals.set_unwritable(true);
  return vitals;
}

admission::Grant Service::State::grant(Time now) {
  if (!writer_.failure().empty()) return {};
  if (rate_controller_.is_due(now)) {
    const Space& space = storage_->space;
    // Credits are guests' bytes, and the log may hold them compressed.
    const double credits_per_byte = static_cast<double>(space.live_credits() + kMiB) /
                                    static_cast<double>(space.live_bytes() + kMiB);
    const double room = static_cast<double>(space.room_for_records()) * credits_per_byte;
    // A chunk is a large part of a small log, so its opening would look like a rush.
    const uint64_t chunk = space.layout().chunk_bytes;
    const auto ordinary = static_cast<double>(space.ordinary_bytes());
    // What a tiny log has lent is little to settle, and comes back as soon as it is needed.
    const auto usable =
        space.whole_bytes() < 4 * kMiB ? static_cast<double>(space.whole_bytes()) : ordinary;
    const double fill =
        (space.fill() * ordinary + static_cast<double>(writer_.distance() % chunk)) /
        (usable + static_cast<double>(chunk));
    rate_controller_.update(
        now, {.fill = fill,
              .room_bytes = static_cast<uint64_t>(room),
              .live_credits = space.live_credits(),
              .weight = sessions_.weight(now),
              .spare_weight = sessions_.spare_weight(now),
              .lag = lag_.take(rate_controller_.wants_lag()),
              .queued_credits = static_cast<double>(writer_.queued_bytes()) * credits_per_byte,
              .boosts = tenants_.update(now)});
  }
  return rate_controller_.grant();
}

Task<> Service::State::time_drive() {
  Bottleneck& bottleneck = storage_->lender.bottleneck();
  for (uint64_t seen = 0;;) {
    const uint64_t stored = storage_->space.added_bytes();
    const bool is_idle = std::exchange(seen, stored) == stored;
    co_await env_.sleep((is_idle ? 20 : 1) * Bottleneck::kSampleEvery);
    bottleneck.begin_drive_wait(env_.now());
    co_await writer_.drain();
    bottleneck.end_drive_wait(env_.now());
  }
}

Task<pb::RenewReply> Service::State::renew(pb::RenewRequest request) {
  const Time now = env_.now();
  sessions_.note_renewal(request, now);
  const bool yields = sessions_.must_yield(request, now);
  if (request.waiting() && !yields) {
    rate_controller_.note_waiting(now, request.lowest());
    storage_->lender.bottleneck().note_credit_wait(now);
  }
  if (!request.marks().empty()) {
    storage_->lender.bottleneck().note_host_queue(now, 1us * request.queued_us());
  }
  pb::RenewReply reply;
  reply.set_node(options_.node);
  reply.set_boot(options_.boot);
  reply.set_log(storage_->device.id());
  reply.set_unpacks(true);
  reply.set_accepting(failure().empty() && !storage_->device.drive().is_stalled() &&
                      !vitals().unwritable());
  reply.set_window(storage_->space.recovery_bytes() / 2);
  if (request.has_room()) {
    const uint64_t stranded = request.room().stranded();
    const uint64_t held = std::max(stranded, reservations_.unreleased(request.session(), now));
    const bool is_barred = stranded > 0 && has_had_its_part(request.session(), held);
    const Space::Room room = is_barred ? Space::Room() : writer_.room();
    reply.set_room(reservations_.renew(request.room(), room, now));
  }
  // Requests for room alone come just after a burst, and would show the rate controller only the
  // peaks.
  const bool is_for_room = request.has_room() && request.disks().empty() && request.weight() > 0;
  const admission::Grant granted =
      is_for_room && failure().empty() ? rate_controller_.grant() : grant(now);
  reply.set_share(yields ? std::min<uint64_t>(granted.share, 1) : granted.share);
  reply.set_burst(granted.burst);
  if (!yields) tenants_.answer(now, request, reply);
  reply.set_light_rate(yields ? 0 : granted.light_rate);
  for (const pb::Ownership& ownership : request.disks()) {
    if (!fences_.grant(ownership.disk(), ownership.term(), now, request.confirms_reads())) {
      *reply.add_fenced() = ownership;
    }
  }
  for (const pb::Mark& mark : request.marks()) writer_.submit(mark);
  co_return reply;
}

void Service::State::confirm(const ConnectionPtr& from, const Bytes& message) {
  log::Confirmation confirmation = log::Confirmation::decode(message);
  const Time now = env_.now();
  for (auto& [disk, term, is_fenced] : confirmation.disks) {
    require_grant(*from, disk, term);
    is_fenced = fences_.grant(disk, term, now, /*confirms_reads=*/true) ? 0 : 1;
  }
  std::ranges::copy(options_.boot, confirmation.head.boot.begin());
  if (!confirmation.disks.empty())
    peers_.serial_writer().note_answer(env_, confirmation.disks[0].id,
                                       confirmation.head.polls != 0);
  from->notify_bytes(log::kConfirmed.id, confirmation.encode(), {});
}

Task<pb::SurveyReply> Service::State::survey(pb::SurveyRequest request) {
  const DiskId disk = request.successor().disk();
  const Time leased_until = fences_.fence(disk, request.successor().term());
  co_await writer_.drain();
  if (leased_until > env_.now()) co_await env_.sleep_until(leased_until);

  const Index::Disk* held = index_.find(disk);
  pb::SurveyReply reply;
  reply.set_node(options_.node);
  reply.set_boot(options_.boot);
  reply.set_log(storage_->device.id());
  const bool has_lost_records = held != nullptr && held->lost_records > 0;
  reply.set_damaged(suspects_.contains(disk) || has_lost_records);
  reply.set_whole_since_boot(!has_lost_records);
  reply.set_unbroken(continuity_.has_all_after(disk, request.after()));
  log::set_headers(reply, index_.headers(disk, request.after()), request.takes_packed());
  index_.marks().describe(disk, reply);
  co_return reply;
}

pb::LogReport Service::State::report() {
  pb::LogReport report;
  report.set_node(options_.node);
  report.set_boot(options_.boot);
  report.set_used_bytes(storage_->space.live_bytes());
  report.set_capacity_bytes(storage_->space.capacity_bytes());
  report.set_pinned_bytes(storage_->space.pinned_bytes());
  report.set_device_written_bytes(storage_->device.written_bytes());
  report.set_failure(failure());
  *report.mutable_drive() = vitals();
  report.set_damaged(writer_.damaged());
  report.set_unwiped(!wiper_.is_done());
  const Time now = env_.now();
  report.set_debt_bytes(debt_.bytes_to_report(now));
  const uint64_t share = grant(now).share;
  report.set_share(rate_controller_.holds_back() ? share : 0);
  sessions_.describe(report, now);
  return report;
}

Task<> Service::State::catch_up(meta::Client meta) {
  // What a failure leaves undone is done again in the background.
  co_await attempt(reclaimer_.audit_all(meta));
  co_await attempt(suspects_.refresh(meta));
}

Task<> Service::State::fence_before(uint32_t leap, meta::Client meta) {
  // A disk that was made after the leap counts its terms from the start, so each record is read.
  const std::vector<DiskId> leased = fences_.leased();
  absl::flat_hash_set<DiskId> lost(leased.begin(), leased.end());
  Time leased_until = env_.now();
  meta::Reader reader = meta::Reader::certain(meta);
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    leased_until = std::max(leased_until, fences_.fence(disk.id(), disk.term()));
    lost.erase(disk.id());
  });
  for (const DiskId disk : lost) fences_.fence(disk, meta::first_count(leap));
  co_await env_.sleep_until(leased_until);
}

Task<pb::Leap> Service::State::fence_when_asked(meta::Client meta, pb::Leap leap) {
  co_await fence_before(leap.number(), meta);
  co_return leap;
}

Task<> Service::State::serve(std::unique_ptr<Listener> listener, meta::Client meta,
                             meta::Client uncopied) {
  storage_->device.drive().watch();
  TaskGroup upkeep(env_);
  upkeep.spawn(live_floor_.run());
  upkeep.spawn(reclaimer_.ask_owners());
  upkeep.spawn(reclaimer_.audit_stragglers(meta));
  upkeep.spawn(reclaimer_.audit_marks(meta));
  upkeep.spawn(compactor_.run());
  upkeep.spawn(repairer_.run());
  upkeep.spawn(storage_->overflow.write_batches(std::bind_front(&State::answer, this)));
  upkeep.spawn(storage_->overflow.erase_released());
  upkeep.spawn(storage_->overflow.outlast_unread(
      env_, std::bind_front(needs_earlier_boots, meta, options_.node, options_.boot)));
  upkeep.spawn(time_drive());
  upkeep.spawn(suspects_.outlast(meta));
  router_.on(log::kFenceBefore, std::bind_front(&State::fence_when_asked, this, uncopied));
  const rpc::Server server(network_, std::move(listener), router_);
  while (true) {
    co_await env_.sleep(1min);
    fences_.forget_expired(env_.now());
  }
}

Task<std::unique_ptr<Service>> Service::open(rpc::Network& network, Options options) {
  CHECK(options.boot.size() == log::kBootIdBytes);
  Env& env = network.env();
  auto storage = std::make_unique<Storage>(
      co_await Device::open(env, options.path, options.size_if_new, options.node), options);
  co_await storage->device.pair_with(options.pool_salt);
  storage->lender.keep_through(storage->device.kept_through());
  Recovered start =
      co_await recover(env, storage->device, storage->space, storage->index, storage->lender);
  co_await storage->overflow.load();
  if (storage->device.kept_through() > start.head.generation) {
    co_await storage->device.keep_through(start.head.generation);
  }
  co_return std::unique_ptr<Service>(new Service(
      std::make_unique<State>(network, std::move(options), std::move(storage), std::move(start))));
}

Service::Service(std::unique_ptr<State> state) : state_(std::move(state)) {}
Service::~Service() = default;

bool Service::keeps_former_blocks() const { return state_->storage().device.kept_through() != 0; }

Task<> Service::free_former_blocks() {
  co_await state_->storage().device.keep_through(0);
  state_->storage().lender.keep_through(0);
}

pb::LogReport Service::report() { return state_->report(); }
std::pair<uint64_t, uint64_t> Service::debt_and_capacity() const {
  const Space& space = state_->storage().space;
  return {space.live_pool_bytes(), space.capacity_bytes()};
}
drive::WatchedFile& Service::drive() const { return state_->drive(); }
Task<uint64_t> Service::audit() { return state_->audit(); }
Task<> Service::keep_wiped() { return state_->keep_wiped(); }
Task<> Service::catch_up(meta::Client meta) { return state_->catch_up(meta); }
Task<> Service::fence_before(uint32_t leap, meta::Client meta) {
  return state_->fence_before(leap, meta);
}
Task<> Service::serve(std::unique_ptr<Listener> listener, meta::Client meta,
                      std::optional<meta::Client> uncopied) {
  return state_->serve(std::move(listener), meta, uncopied.value_or(meta));
}

}  // namespace millpond::logstore
