#include "host/disk/takeover.h"

#include <spdlog/spdlog.h>

#include "host/appender/appender.h"
#include "host/appender/fetch.h"
#include "host/appender/marks.h"
#include "host/appender/survey.h"
#include "host/disk/obstacles.h"
#include "host/disk/pointer.h"
#include "protocol/meta/casualties.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/doubt.h"
#include "protocol/meta/obstacle.h"
#include "protocol/meta/skipping.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/strikes.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

constexpr Duration kRetryPause = 50ms;
constexpr Duration kStall = 300ms;

Task<std::deque<VersionedLayer>> read_layers(meta::Reader& reader, const pb::Disk& disk) {
  std::vector<meta::Key<pb::Layer>> keys;
  for (const pb::Cut& cut : disk.cuts()) keys.push_back(meta::layers() / cut.layer());
  keys.push_back(meta::layers() / disk.layer());
  std::deque<VersionedLayer> layers;
  for (std::optional<VersionedLayer>& layer : co_await reader.get_all(std::move(keys))) {
    if (!layer) throw Error(Code::kDamaged, "a layer of disk {} has no record", disk.name());
    layers.push_back(std::move(*layer));
  }
  co_return layers;
}

// A disk that was claimed while it waits for its image could not be removed or reset meanwhile.
Task<> require_destaged_parent(Context& context, meta::Reader& reader, const pb::Layer& top) {
  constexpr size_t kMostRemembered = 4096;
  if (!top.map().empty() || top.parent() == 0 || context.destaged.contains(top.parent())) co_return;
  co_await context.chains.load(reader, top.parent());
  if (context.destaged.size() == kMostRemembered) context.destaged.clear();
  context.destaged.insert(top.parent());
}

// An epoch that was open when the metadata was backed up went on afterwards. Its writes are kept up
// to the first that needs what the backup lacks: a greater size, or a later layer.
void end_at_backup(const pb::Disk& disk, Recovered& recovered) {
  Seq known = 0;
  for (const pb::Cut& cut : disk.cuts()) known = std::max(known, cut.through());
  const auto is_later = [&](const log::Record& record) {
    const log::RecordHeader& header = record.header;
    if (header.seq <= known || !appender::is_restored(disk, header.epoch)) return false;
    const auto epoch = std::ranges::find(disk.epochs(), header.epoch, &pb::Epoch::id);
    if (epoch->has_end()) return false;
    if (header.offset + header.length > disk.size()) return true;
    if (header.kind != log::Kind::kPointer) return false;
    const LayerId layer = layer_of_pointer(record);
    return layer != disk.layer() && std::ranges::count(disk.cuts(), layer, &pb::Cut::layer) == 0;
  };
  const auto first = std::ranges::find_if(recovered.records, is_later);
  if (first == recovered.records.end()) return;
  probe("takeover.ended_at_backup");
  recovered.mark = std::min(recovered.mark, first->header.seq - 1);
  recovered.records.erase(first, recovered.records.end());
}

struct Decided {
  Recovered recovered;
  std::string loss;
  appender::Loss facts;
  Time surveyed;
};

// A disk that is down stays so, and is looked at again later. An operator may be waiting.
Task<> report_silent_log(Context& context, Ownership& ownership, NodeId id) {
  const pb::NodeView* node = context.links.directory().node(id);
  if (node == nullptr) co_return;
  const Error why(Code::kUnavailable,
                  "it cannot open while {} does not reach the log of node {}: {}", context.host,
                  node->node().name(), meta::start_or_skip({meta::machine_of(node->node())}));
  if (!ownership.record().loss().empty()) {
    co_await ownership.declare_loss(appender::Loss::of(ownership.record()),
                                    ownership.record().loss(),
                                    fmt::format("Besides, {}", why.what()));
  }
  co_await attempt(report_obstacle(ownership, why.because(Error::Reason::kLogAwaited)));
}

// Surveys until every record that is needed has been read. A source that stops answering drops out
// of the next survey. With `verify`, every record is read.
Task<Decided> decide_history(Context& context, Ownership& ownership, const pb::Disk& disk,
                             bool verify, uint64_t& bytes_read) {
  appender::Unreadable unreadable;
  for (;;) {
    const appender::History history = co_await appender::survey(
        context.links, context.meta, disk, unreadable, bytes_read,
        [&](NodeId node) { return report_silent_log(context, ownership, node); });
    const Time surveyed = context.env.now();
    std::map<Seq, uint64_t> wanted;
    for (const log::RecordHeader& header : history.records) {
      const bool is_needed = header.seq > history.mark || header.kind == log::Kind::kPointer;
      if (header.data_bytes() > 0 && (verify || is_needed)) {
        wanted.emplace(header.seq, header.data_bytes());
      }
    }
    appender::Fetched fetched =
        co_await appender::fetch(context.links, disk, wanted, /*follows_survey=*/true);
    for (const auto& [seq, data] : fetched.data) {
      bytes_read += data.size();
      wanted.erase(seq);
    }
    if (fetched.complete) {
      Recovered recovered{.mark = std::min(history.mark, disk.destaged() + history.records.size()),
                          .holders = history.holders,
                          .is_doubtful = history.is_doubtful && history.loss.empty(),
                          .skipped = history.skipped};
      for (const log::RecordHeader& header : history.records) {
        recovered.records.push_back({header, Bytes::copy(fetched.data[header.seq])});
      }
      end_at_backup(disk, recovered);
      // The logs drop these from their old epoch.
      std::fill(
          recovered.holders.begin() + static_cast<ptrdiff_t>(recovered.mark - disk.destaged()),
          recovered.holders.end(), 0);
      co_return {std::move(recovered), history.loss, history.facts, surveyed};
    }
    probe("takeover.source_lost");
    for (const NodeId node : appender::members_of(disk)) {
      if (fetched.unreachable.contains(node)) continue;
      for (const auto& [seq, bytes] : wanted) unreadable.emplace(node, seq);
    }
    co_await context.env.sleep(kRetryPause);
  }
}

// An epoch that ends earlier has had such a loss accepted already.
std::string_view trims_ahead_text(const pb::Disk& disk, const Recovered& recovered) {
  const Seq last = disk.destaged() + recovered.records.size();
  const bool went_ahead = std::ranges::any_of(disk.epochs(), [last](const pb::Epoch& epoch) {
    return epoch.trimmed() > last && appender::counts(epoch, epoch.trimmed());
  });
  return went_ahead ? "; later trims have taken effect already, so without those writes it is in a "
                      "state that it never had"
                    : "";
}

Task<> stay_down(Context& context, Ownership& ownership, const Decided& decided,
                 std::string advice = {}) {
  const Result<std::string> snapshots = co_await attempt(
      meta::lost_snapshots(context.meta, ownership.record(), decided.recovered.mark));
  const std::string_view trims = trims_ahead_text(ownership.record(), decided.recovered);
  co_await ownership.declare_loss(
      decided.facts, fmt::format("{}{}{}", decided.loss, trims, snapshots.value_or("")),
      std::move(advice));
}

// Accepting a loss moves cuts back, so nothing but the disk itself may be left to read their
// layers.
Task<> require_no_casualties(Context& context, Ownership& ownership, const Decided& decided) {
  const Result<std::string> advice = co_await attempt(
      meta::casualties_to_remove(context.meta, ownership.record(), decided.recovered.mark));
  if (!advice) ownership.end(Error(Code::kUndecided, "{}", advice.error().what()));
  ownership.check();
  if (!advice->empty()) co_await stay_down(context, ownership, decided, *advice);
}

// Whether the records past the mark became durable, in `epoch` or in the pool, before the log set
// changed.
Task<bool> append_again(Context& context, Ownership& ownership, const pb::Epoch& epoch,
                        const Recovered& recovered, const std::function<void()>& on_stall) {
  const Time started = context.env.now();
  Condition progress;
  appender::Appender appender(context.links, ownership.record().id(), epoch, recovered.mark,
                              {.acknowledged = [&](const auto&...) { progress.notify_all(); },
                               .fenced = [&] { ownership.end_by_takeover(); },
                               .spoiled = std::bind_front(&Ownership::end, &ownership),
                               .destage_wanted = [] {}});
  for (log::Record record : recovered.records) {
    if (record.header.seq <= recovered.mark) continue;
    probe("takeover.appended_again");
    record.header.recovery = 1;
    appender.append(std::move(record));
  }
  for (;;) {
    ownership.check();
    if (appender.acknowledged() == appender.numbered()) co_return true;
    if (ownership.record().destaged() == appender.numbered()) {
      probe("takeover.destaged_instead");
      co_return true;
    }
    if (context.links.outdated(epoch.members())) co_return false;
    if (context.env.now() > started + kStall) on_stall();
    co_await progress.wait_until(context.env.now() + kRetryPause);
  }
}

}  // namespace

Task<std::optional<Claim>> claim(Context& context, meta::Reader& reader,
                                 meta::Versioned<pb::Disk> seen, meta::Era era,
                                 const std::function<void(pb::Disk&)>& edit,
                                 std::optional<uint32_t> strikes) {
  Claim claim{.disk = std::move(seen), .reader = reader};
  pb::Disk& disk = claim.disk.record;
  claim.layers = co_await read_layers(reader, disk);
  claim.needs_recovery = !disk.epochs().empty();
  if (claim.needs_recovery) co_await appender::inherit_mark(reader, disk);
  if (disk.owner().empty())
    co_await require_destaged_parent(context, reader, claim.layers.front().record);
  co_await context.links.wait_for_log_set();

  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  if (!disk.owner().empty() && disk.owner() != context.host) {
    transaction.erase(meta::owned_by(disk.owner()) / disk.id());
  }
  disk.set_term(disk.term() + 1);
  disk.set_owner(context.host);
  disk.set_owner_session(context.session);
  edit(disk);
  if (!claim.needs_recovery)
    *disk.add_epochs() = make_epoch(disk.term(), 0, context.links.log_set());
  transaction.expect(meta::disks() / disk.id(), claim.disk.revision);
  transaction.put(meta::disks() / disk.id(), disk);
  meta::expect_era(transaction, era);
  if (strikes) {
    meta::list_on_probation(transaction, disk, *strikes, context.env.unix_seconds());
  } else {
    meta::list_as_owned(transaction, disk);
  }

  VersionedLayer& filling = claim.layers.front();
  meta::next_term(filling.record);
  transaction.expect(meta::layers() / filling.record.id(), filling.revision);
  transaction.put(meta::layers() / filling.record.id(), filling.record);

  const std::optional<Revision> revision = co_await transaction.commit();
  if (!revision) co_return std::nullopt;
  claim.disk.revision = filling.revision = *revision;
  co_return claim;
}

Task<Recovered> recover(Context& context, Ownership& ownership, bool accept_loss, meta::Era era) {
  pb::Disk found = ownership.record();
  if (accept_loss) found.clear_loss();
  uint64_t bytes_read = 0;
  Decided decided = co_await decide_history(context, ownership, found,
                                            accept_loss || !found.loss().empty(), bytes_read);
  if (accept_loss && decided.surveyed > context.acceptances[found.id()]) {
    probe("takeover.acceptance_lapsed");
    co_return co_await recover(context, ownership, false, era);
  }
  const Seq mark = decided.recovered.mark;
  if (accept_loss && decided.loss.empty()) {
    decided.loss = ownership.record().loss();
    decided.facts = appender::Loss::of(ownership.record());
  }
  if (!decided.loss.empty()) {
    if (!accept_loss) co_await stay_down(context, ownership, decided);
    co_await require_no_casualties(context, ownership, decided);
    const auto forget = [mark, era](pb::Disk& disk, meta::Transaction& transaction) {
      meta::expect_era(transaction, era);
      for (pb::Epoch& epoch : *disk.mutable_epochs()) {
        if (epoch.end() > mark) epoch.set_end(mark);
      }
      for (pb::Cut& cut : *disk.mutable_cuts()) cut.set_through(std::min(cut.through(), mark));
      meta::note_went_back(disk);
    };
    if (!co_await ownership.commit(co_await ownership.lock(), meta::Urgency::kUrgent, forget)) {
      ownership.end(
          Error(Code::kUndecided, "the command that accepts the loss has been interrupted"));
      ownership.check();
    }
    spdlog::warn("disk {} goes on, although {}", found.name(), decided.loss);
  }
  spdlog::info("taking over disk {}: {} records in its tail, {} bytes read from the logs",
               found.name(), decided.recovered.records.size(), bytes_read);
  co_return std::move(decided.recovered);
}

Task<> begin_first_epoch(Context& context, Ownership& ownership, const Recovered& recovered,
                         std::function<void()> on_stall, Pause pause) {
  pb::Epoch epoch;
  do {
    co_await context.links.wait_for_log_set();
    epoch = ownership.draft_epoch();
  } while (!co_await append_again(context, ownership, epoch, recovered, on_stall));

  // Nothing else that the commit brings may wait.
  const pb::Disk& taken = ownership.record();
  std::function<void(pb::Disk&)> joined;
  if (pause && taken.cuts().empty() && taken.loss().empty() && !taken.has_obstacle() &&
      !recovered.is_doubtful && recovered.skipped.empty()) {
    joined = co_await pause();
  }
  const auto edit = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    for (pb::Epoch& old : *disk.mutable_epochs()) {
      if (!old.has_end()) old.set_end(recovered.mark);
    }
    *disk.add_epochs() = epoch;
    disk.clear_loss();
    disk.clear_loss_facts();
    disk.clear_obstacle();
    meta::add_skipped_logs(disk, recovered.skipped);
    if (recovered.is_doubtful) {
      disk.set_doubtful_term(disk.term());
      meta::note_doubt(disk);
    }
    if (joined) joined(disk);
  };
  co_await ownership.commit(co_await ownership.lock(), meta::Urgency::kUrgent, edit);
  if (!recovered.skipped.empty()) probe("takeover.log_skipped");
  if (!recovered.is_doubtful) co_return;
  probe("takeover.doubtful");
  spdlog::warn("disk {} goes on, although {}", ownership.record().name(), meta::kDoubtWords);
}

}  // namespace millpond::disk
