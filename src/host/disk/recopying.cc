#include "host/disk/recopying.h"

#include <spdlog/spdlog.h>

#include "host/appender/fetch.h"
#include "host/appender/history.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

constexpr Duration kStuckFor = 25s;
constexpr Duration kLeastTry = 5s;
constexpr Duration kLogAnswersWithin = 2s;
constexpr Duration kLongestUnopened = 4s;
constexpr uint64_t kRecopiedAtOnce = kMiB;
// Each try for an unopened disk adds one to its record.
constexpr int kMostEpochsUnopened = 64;

std::vector<pb::Member> needed_members(const pb::Disk& disk) {
  std::vector<pb::Member> members;
  for (const pb::Epoch& epoch : disk.epochs()) {
    std::ranges::remove_copy_if(epoch.members(), std::back_inserter(members),
                                &pb::Member::needless);
  }
  return members;
}

std::set<BootId> lost_boots(appender::Links& links, const pb::Disk& disk) {
  std::set<BootId> boots;
  for (const pb::Member& member : needed_members(disk)) {
    if (is_lost_log(links, member)) boots.insert(member.boot());
  }
  return boots;
}

// Where the records up to `through` are, by the word of the members that still run.
struct Whereabouts {
  struct Record {
    log::RecordHeader header;
    std::set<std::string> domains;
  };

  Seq through = 0;
  std::map<Seq, Record> records{};
  std::map<BootId, std::string> domains{};  // of those members
};

Task<> add_holdings(appender::Links& links, const pb::Disk& disk, NodeId node, Whereabouts& found) {
  pb::SurveyRequest request;
  request.mutable_successor()->set_disk(disk.id());
  request.mutable_successor()->set_term(disk.term());
  request.set_after(disk.destaged());
  rpc::Caller& log = links.log_to_survey(node);
  log.vouch(log::right_to(disk.id(), disk.term()));
  const pb::SurveyReply reply = co_await log.call(log::kSurvey, request, kLogAnswersWithin);
  const pb::NodeView* view = links.directory().node(node);
  const bool counts = view != nullptr && view->up() &&
                      std::ranges::count(needed_members(disk), reply.boot(), &pb::Member::boot) > 0;
  if (counts) found.domains[reply.boot()] = view->node().domain();
  const Bytes headers = Bytes::copy(reply.headers());
  for (size_t at = 0; at < headers.size(); at += sizeof(log::RecordHeader)) {
    const log::RecordHeader header = log::parse_header(ByteSpan(headers).subspan(at));
    const auto epoch = std::ranges::find(disk.epochs(), header.epoch, &pb::Epoch::id);
    if (header.seq > found.through || epoch == disk.epochs().end() ||
        !appender::counts(*epoch, header.seq)) {
      continue;
    }
    Whereabouts::Record& record = found.records[header.seq];
    record.header = header;
    if (counts) record.domains.insert(view->node().domain());
  }
}

// Lists only the records that lack a copy. `has_all` says whether each has one within reach.
Task<Whereabouts> find_lacking(appender::Links& links, const pb::Disk& disk, Seq through,
                               bool& has_all) {
  Whereabouts found{.through = through};
  std::vector<Task<Result<>>> questions;
  for (const NodeId node : appender::members_of(disk)) {
    const pb::NodeView* view = links.directory().node(node);
    if (view != nullptr && view->up())
      questions.push_back(attempt(add_holdings(links, disk, node, found)));
  }
  co_await gather(links.env(), std::move(questions));
  has_all = disk.destaged() + found.records.size() >= through;
  std::erase_if(found.records, [&](const auto& each) {
    return std::ssize(each.second.domains) >= links.copies();
  });
  co_return found;
}

// Acknowledgements go to the disk's appender, which has no use for these.
Task<> await_stored(appender::Links& links, NodeId node, log::RecordHeader header) {
  pb::FetchRequest request;
  request.set_node(node);
  request.set_disk(header.disk);
  pb::RecordName& name = *request.add_records();
  name.set_epoch(header.epoch);
  name.set_seq(header.seq);
  for (Backoff backoff(10ms, 250ms);;) {
    co_await backoff.wait(links.env());
    rpc::Caller& log = links.log_of(node, appender::Links::Lane::kFetch);
    log.vouch(log::right_to(header.disk, log::term_of(header.epoch)));
    if (!(co_await log.call(log::kFetch, request, kLogAnswersWithin)).empty()) co_return;
  }
}

// Takes the first few records out of `lacking`.
Task<> recopy_some(Context& context, const pb::Disk& disk, Whereabouts& lacking) {
  const Semaphore::Permit memory = co_await context.cleaning.acquire(kRecopiedAtOnce);
  appender::Links& links = context.links;
  std::vector<Whereabouts::Record> records;
  std::map<Seq, uint64_t> sizes;
  for (uint64_t bytes = 0; bytes < kRecopiedAtOnce && !lacking.records.empty();) {
    records.push_back(std::move(lacking.records.extract(lacking.records.begin()).mapped()));
    const log::RecordHeader& header = records.back().header;
    if (header.data_bytes() > 0) sizes[header.seq] = header.data_bytes();
    bytes += std::max(header.data_bytes(), kBlockBytes);
  }
  appender::Fetched fetched = co_await appender::fetch(links, disk, sizes);

  const pb::Epoch& epoch = *disk.epochs().rbegin();
  // A log that is full is not chosen every time.
  std::vector<pb::Member> members(epoch.members().begin(), epoch.members().end());
  std::rotate(members.begin(),
              members.begin() + static_cast<int>(context.env.random() % members.size()),
              members.end());
  std::map<NodeId, log::RecordHeader> last_sent;
  for (auto& [header, domains] : records) {
    const Bytes& data = fetched.data[header.seq];
    if (data.size() != header.data_bytes() || log::data_checksum_of(data) != header.data_checksum) {
      continue;
    }
    header.epoch = epoch.id();
    header.mark = header.seq;
    header.recovery = 0;
    log::seal(header);
    for (const pb::Member& member : members) {
      const auto domain = lacking.domains.find(member.boot());
      if (std::ssize(domains) >= links.copies() || domain == lacking.domains.end()) continue;
      const std::shared_ptr<appender::NodeLink> link = links.to(member.node());
      if (!link->connected() || !domains.insert(domain->second).second) continue;
      probe("disk.record_recopied");
      link->append(flatten({Bytes::copy(member.boot()), Bytes::copy(bytes_of(header))}), data,
                   /*records=*/1, /*is_light=*/false);
      last_sent[member.node()] = header;
    }
  }
  for (const auto& [node, header] : last_sent) {
    co_await with_timeout(context.env, kLogAnswersWithin, await_stored(links, node, header));
  }
}

// Gives the boots that then hold every record often enough. Throws if they do not.
Task<std::map<BootId, std::string>> recopy(Context& context, pb::Disk disk, Seq through) {
  bool has_all = false;
  Whereabouts lacking = co_await find_lacking(context.links, disk, through, has_all);
  if (!lacking.records.empty()) {
    spdlog::info("disk {} cannot destage, so {} of its records are copied between the logs",
                 disk.name(), lacking.records.size());
    while (!lacking.records.empty()) co_await recopy_some(context, disk, lacking);
    lacking = co_await find_lacking(context.links, disk, through, has_all);
  }
  if (!has_all || !lacking.records.empty()) {
    throw Error(Code::kUnavailable, "some records still lack a copy");
  }
  co_return std::move(lacking.domains);
}

// The commit only lets `status`, and the removal of a node, know.
Task<> recopy_and_record(Context& context, Ownership& ownership, Seq through) {
  const auto holders = co_await recopy(context, ownership.record(), through);
  const auto edit = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    for (pb::Epoch& epoch : *disk.mutable_epochs()) {
      if (!epoch.has_end() || epoch.end() > through) continue;
      for (pb::Member& member : *epoch.mutable_members()) {
        member.set_needless(!holders.contains(member.boot()));
      }
    }
  };
  if (ownership.record().epochs_size() == 1 || context.metadata_calls.are_stuck(context.env.now()))
    co_return;
  co_await ownership.commit(co_await ownership.lock(), meta::Urgency::kNormal, edit);
}

Task<> begin_epoch_and_recopy(Context& context, Ownership& ownership, const Recovered& recovered) {
  co_await begin_first_epoch(context, ownership, recovered, [] {});
  co_await recopy_and_record(context, ownership, recovered.mark);
}

}  // namespace

// Without managers, only the host's own link tells.
bool is_lost_log(appender::Links& links, const pb::Member& member) {
  const pb::NodeView* view = links.directory().node(member.node());
  if (view == nullptr || view->node().boot() != member.boot() || !view->up()) return true;
  const bool is_in_use = std::ranges::count(links.log_set(), member.node(), &pb::Member::node) > 0;
  return !(is_in_use ? links.to(member.node())->alive() : links.responsive(member.node()));
}

Task<> keep_recopying(Context& context, Ownership& ownership, std::function<Seq()> acknowledged,
                      std::function<Time()> yielded_until) {
  for (Backoff rests(kStuckFor, 10min); !ownership.has_ended();) {
    const std::set<BootId> lost = lost_boots(context.links, ownership.record());
    const Seq destaged = ownership.record().destaged();
    const auto is_unchanged = [&] {
      return ownership.record().destaged() == destaged &&
             yielded_until() < context.env.now() - kLeastTry &&
             lost_boots(context.links, ownership.record()) == lost;
    };
    const Time due = context.env.now() + rests.next();
    do {
      co_await context.env.sleep(kStuckFor);
    } while (!lost.empty() && is_unchanged() && context.env.now() < due);
    if (lost.empty() || !is_unchanged() || acknowledged() == destaged || ownership.has_ended()) {
      rests.reset();
    } else {
      co_await attempt(recopy_and_record(context, ownership, acknowledged()));
    }
  }
}

bool wants_recopying_unopened(appender::Links& links, const pb::Disk& disk) {
  return disk.epochs_size() < kMostEpochsUnopened && !lost_boots(links, disk).empty();
}

Task<> recopy_unopened(Context& context, Ownership& ownership, const Recovered& recovered) {
  if (!wants_recopying_unopened(context.links, ownership.record())) co_return;
  co_await attempt(with_timeout(context.env, kLongestUnopened,
                                begin_epoch_and_recopy(context, ownership, recovered)));
}

}  // namespace millpond::disk
