#include "host/appender/fetch.h"

#include <algorithm>
#include <deque>

#include "host/appender/history.h"
#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

constexpr uint64_t kBatchBytes = log::kMaxFetchBytes / 2;
constexpr size_t kBatchesAtOnce = 4;
// Costs less than the handshake for another connection.
constexpr uint64_t kMostBehindASurvey = 256 * kKiB;
constexpr Duration kFetchTimeout = 3s;

struct Source {
  const pb::Epoch* epoch;
  NodeId node;
};

// Records that are asked for together.
struct Batch {
  std::set<Seq> missing;
  uint64_t bytes = 0;
};

struct Search {
  Links& links;
  const pb::Disk& disk;
  bool follows_survey = false;
  std::vector<Source> sources;
  Fetched fetched;
};

Task<> take_from(Search& search, Batch& batch, Source source) {
  pb::FetchRequest request;
  request.set_node(source.node);
  request.set_disk(search.disk.id());
  for (const Seq seq : batch.missing) {
    if (!counts(*source.epoch, seq)) break;
    pb::RecordName& name = *request.add_records();
    name.set_epoch(source.epoch->id());
    name.set_seq(seq);
  }
  if (request.records().empty()) co_return;
  Env& env = search.links.env();
  const Time asked = env.now();
  rpc::Caller& caller = search.follows_survey && batch.bytes <= kMostBehindASurvey
                            ? search.links.log_to_survey(source.node)
                            : search.links.log_of(source.node, Links::Lane::kFetch);
  caller.vouch(log::right_to(search.disk.id(), search.disk.term()));
  Bytes reply = co_await caller.call(log::kFetch, request, kFetchTimeout);
  if (request.records_size() == 1)
    search.links.fetching().note_answer(env.now(), env.now() - asked);
  while (!reply.empty()) {
    log::Record record = log::take_record(reply);
    const log::RecordHeader& header = record.header;
    if (header.disk == search.disk.id() && header.epoch == source.epoch->id() &&
        counts(*source.epoch, header.seq) && batch.missing.erase(header.seq) > 0) {
      search.fetched.data.emplace(header.seq, std::move(record.data));
    }
  }
}

Task<> ask(Search& search, Batch& batch, Source source) {
  if (!co_await attempt(take_from(search, batch, source))) {
    search.fetched.unreachable.insert(source.node);
  }
}

Task<> find(Search& search, Batch& batch) {
  // The records are read from the device one by one.
  const Duration transfer = 12ms + 20ms * static_cast<int64_t>(batch.bytes / kMiB);
  HedgedCalls calls(search.links.env(), search.links.fetching());
  for (const Source source : search.sources) {
    if (batch.missing.empty()) break;
    calls.start(ask(search, batch, source));
    if (!co_await calls.wait_for_turn(transfer)) probe("fetch.hedged");
  }
  while (!batch.missing.empty() && calls.are_running()) co_await calls.wait_until(kNever);
  search.fetched.complete &= batch.missing.empty();
}

}  // namespace

Task<Fetched> fetch(Links& links, pb::Disk disk, std::map<Seq, uint64_t> sizes,
                    bool follows_survey) {
  Search search{.links = links, .disk = disk, .follows_survey = follows_survey};
  for (const bool responsive : {true, false}) {
    for (const pb::Epoch& epoch : disk.epochs()) {
      for (const pb::Member& member : epoch.members()) {
        if (links.responsive(member.node()) != responsive) continue;
        search.sources.push_back({&epoch, member.node()});
      }
    }
  }

  std::deque<Batch> batches;
  for (const auto& [seq, size] : sizes) {
    const uint64_t bytes = sizeof(log::RecordHeader) + size;
    if (batches.empty() || batches.back().bytes + bytes > kBatchBytes) batches.emplace_back();
    batches.back().missing.insert(seq);
    batches.back().bytes += bytes;
  }
  std::vector<Task<>> finds;
  finds.reserve(batches.size());
  for (Batch& batch : batches) finds.push_back(find(search, batch));
  co_await run_all(links.env(), std::move(finds), kBatchesAtOnce);
  co_return std::move(search.fetched);
}

}  // namespace millpond::appender
