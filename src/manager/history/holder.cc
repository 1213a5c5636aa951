#include "manager/history/holder.h"

#include "manager/store/voters.h"
#include "protocol/cluster/history.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/pages.h"
#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {
namespace {

constexpr Duration kHolderTimeout = 2s;
// An idle holder is asked this often whether it still has its copy.
constexpr Duration kHolderCheckInterval = 2s;
constexpr Duration kHolderRetryPause = 50ms;
constexpr Duration kFailingHolderPause = 200ms;
// Whoever has waited for a slow write mostly commits again at once. Without this pause that would
// just miss the next write, and wait for two.
constexpr Duration kGathering = 400ms;
// etcd sends all that follows a watch's start at once, to every manager, and takes no commit while
// it gathers that. A fill is one manager's work, and goes a page at a time.
constexpr Revision kMostReplayed = 200;

}  // namespace

Holder::Holder(Source& source, pb::Node node)
    : source_(source), env_(source.etcd.env), node_(std::move(node)), task_(env_) {
  task_.spawn(run());
}

template <class Request>
Task<pb::HistoryState> Holder::call(rpc::Method<Request, pb::HistoryState> method,
                                    Request request) {
  const Time deadline = env_.now() + kHolderTimeout;
  Result<pb::HistoryState> state =
      co_await attempt(source_.network.peer(node_.pool_address(), cluster::kQuietLane)
                           .call(method, request, kHolderTimeout));
  is_cramped_ = state ? state->cramped() : state.error().code() == Code::kNoSpace;
  if (state && state->node() == node_.id()) co_return std::move(*state);
  if (state) state = std::unexpected(Error(Code::kNotFound, "another node has its address"));
  const Code code = state.error().code();
  if (code == Code::kInvalid && method.id == cluster::kAppendHistory.id &&
      state.error().reason() != Error::Reason::kNotServed) {
    probe("history.fork");
    source_.on_fork("a node has other changes");
  }
  note_failure(code != Code::kBusy && code != Code::kStale);
  // One that is only late still has what it had. Slow nodes seldom answer at the same time.
  if (code != Code::kUnavailable || env_.now() < deadline) revision_ = 0;
  throw Error(state.error());
}

void Holder::note_failure(bool is_lasting) {
  is_failing_ |= is_lasting;
  answers_ = !is_lasting;
  is_current_ = is_held_back_ = false;
}

Task<> Holder::run() {
  for (UsualTime filling(1s);;) {
    const Time began = env_.now();
    const Result<> outcome = co_await attempt(bring_up_to_date());
    if (outcome) continue;
    const Code code = outcome.error().code();
    if (code == Code::kDamaged) answers_ = false;
    trouble_ = outcome.error().what();
    source_.on_change();
    // Fills that keep failing near their end must not keep etcd busy.
    if (code == Code::kDamaged || code == Code::kNoSpace) {
      co_await env_.sleep(std::min<Duration>(10 * filling.after(env_.now() - began), 1min));
    }
    co_await env_.sleep(is_failing_ ? kFailingHolderPause : kHolderRetryPause);
  }
}

Task<> Holder::bring_up_to_date() {
  const pb::HistoryState state = co_await call(cluster::kDescribeHistory, {});
  revision_ = 0;
  if (state.has_sight()) co_await require_continued(state.sight());
  if (state.has_sight() && state.sight().leap() == source_.leap) {
    source_.has_found_copy = answers_ = true;
    is_held_back_ = false;
    co_await follow(state.sight());
    // A store that has gone back lacks those revisions too, and must not replace the copy.
    co_await require_continued((co_await call(cluster::kDescribeHistory, {})).sight());
  }
  is_current_ = false;
  if (state.has_sight()) co_await require_not_passed_over(state.sight());
  answers_ = source_.may_fill();
  is_held_back_ = !answers_;
  if (!answers_) throw Error(Code::kUnavailable, "it has no copy, and those that may are down");
  co_await fill();
}

Task<> Holder::require_continued(pb::Sight sight) {
  meta::Reader reader(source_.etcd, meta::Urgency::kUrgent);
  const meta::Standing standing = co_await meta::read_standing(reader);
  sight.set_level(meta::kCopyLevel);
  if (standing.lineage.record.cluster() == sight.cluster() && !standing.contradicts(sight))
    co_return;
  co_await source_.on_conflict(sight);
  throw Error(Code::kUnavailable, "etcd does not continue its copy");
}

Task<> Holder::require_not_passed_over(pb::Sight sight) {
  if (sight.leap() == source_.leap) co_return;
  meta::Reader reader(source_.etcd, meta::Urgency::kUrgent);
  const auto cluster = co_await reader.get(meta::cluster_key());
  is_spared_ = !cluster || passed_over(cluster->record, sight) != nullptr;
  if (!is_spared_) co_return;
  probe("history.spared");
  note_failure(/*is_lasting=*/true);
  throw Error(Code::kUnavailable, "it keeps a later copy than the forced recovery took");
}

// Returns only if etcd no longer has the changes that the node lacks, or they are too many.
Task<> Holder::follow(pb::Sight from) {
  std::optional<Feed> own;
  for (const Revision goal = source_.wanted;;) {
    revision_ = from.revision();
    if (revision_ >= goal) {
      is_current_ = true;
      is_failing_ = is_spared_ = false;
      trouble_.clear();
    }
    source_.on_change();
    if (const Revision late = std::exchange(late_write_, 0); late != 0 && revision_ >= late) {
      co_await env_.sleep(kGathering);
      if (source_.feed.covers(source_.wanted - 1))
        co_await attempt(source_.feed.after(source_.wanted - 1));
    }
    while (source_.wanted <= revision_) {
      if (co_await source_.wanted_more.wait_until(env_.now() + kHolderCheckInterval)) continue;
      const pb::HistoryState state = co_await call(cluster::kDescribeHistory, {});
      if (meta::is_as_late(state.sight(), from)) continue;
      note_failure(/*is_lasting=*/false);
      revision_ = 0;
      throw Error(Code::kStale, "it has lost its copy");
    }
    if (source_.feed.covers(revision_)) {
      own.reset();
    } else if (!own) {
      // Otherwise fills that are slower than the changes would never end.
      if (revision_ != filled_at_ && source_.wanted - revision_ > kMostReplayed) co_return;
      own.emplace(source_.etcd, source_.etcd.store, from);
    }
    Result<pb::HistoryAppend> append =
        co_await attempt((own ? *own : source_.feed).after(revision_));
    if (!append && append.error().code() == Code::kStale) {
      if (own) co_return;
      if (source_.feed.covers(revision_)) co_await source_.feed.skip_ahead();
      continue;
    }
    if (append) from = append->sight();
    const Time deadline = env_.now() + kHolderTimeout;
    const auto written = co_await attempt(call(cluster::kAppendHistory, unwrap(std::move(append))));
    if (!written && env_.now() >= deadline) late_write_ = from.revision();
    unwrap(written);
  }
}

Task<> Holder::send_page(pb::HistoryFill& fill, pb::HistoryPage page, bool more) {
  page.set_more(more);
  fill.set_page(page.SerializeAsString());
  co_await call(cluster::kFillHistory, fill);
  fill.set_number(fill.number() + 1);
}

Task<> Holder::fill() {
  pb::HistoryFill fill;
  fill.set_id(env_.random());
  *fill.mutable_sight() = co_await source_.feed.present();
  // Only the manager whose first page is taken need read anything.
  co_await send_page(fill, {}, /*more=*/true);
  meta::Reader reader({env_, source_.etcd.store, kHolderTimeout}, meta::Urgency::kAtLeisure,
                      fill.sight().revision());
  pb::HistoryPage page;
  size_t bytes = 0;
  for (meta::Pages pages; !pages.is_over();) {
    pb::ReadReply reply = co_await reader.read(pages.request());
    pages.turn(reply.results(0));
    for (pb::Entry& entry : *reply.mutable_results(0)->mutable_entries()) {
      bytes += entry.ByteSizeLong();
      *page.add_entries() = std::move(entry);
      if (bytes < cluster::kHistoryPageBytes) continue;
      co_await send_page(fill, std::exchange(page, {}), /*more=*/true);
      bytes = 0;
    }
  }
  co_await require_continued(fill.sight());
  co_await send_page(fill, std::move(page), /*more=*/false);
  filled_at_ = fill.sight().revision();
}

}  // namespace millpond::manager
