#include "node/log/repairer.h"

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::logstore {
namespace {

constexpr Duration kOtherLogAnswersWithin = 3s;
constexpr Duration kLongestMendingRest = 1min;
constexpr size_t kLogsAskedAtOnce = 8;
constexpr size_t kRecordsFetchedAtOnce = log::kMaxFetchBytes / 2 / log::kMaxDataBytes;

bool has_same_data(const Entry& a, const Entry& b) {
  return a.offset_sectors == b.offset_sectors && a.length == b.length && a.zero == b.zero &&
         a.pointer == b.pointer && a.pieces == b.pieces && a.data_checksum == b.data_checksum;
}

}  // namespace

std::vector<Listing> Repairer::lost_records() const {
  std::vector<Listing> lost;
  for (const auto& [id, disk] : index_.disks()) {
    if (disk.lost_records == 0) continue;
    for (const auto& [epoch, entries] : disk.epochs) {
      for (const Entry& entry : entries) {
        if (entry.lost) lost.push_back({id, epoch, entry});
      }
    }
  }
  return lost;
}

Task<> Repairer::run() {
  for (Backoff rests(kDestageFirst, kLongestMendingRest);;) {
    std::vector<Listing> lost = lost_records();
    if (lost.empty()) rests.reset();
    co_await network_.env().sleep(std::max(rests.next(), kDestageFirst));
    if (!lost.empty()) co_await mend(std::move(lost));
  }
}

Task<> Repairer::mend(std::vector<Listing> records) {
  std::map<DiskId, Wanted> by_disk;
  for (const Listing& each : records) {
    if (index_.find(each.disk, each.epoch, each.entry.seq) == nullptr) continue;
    by_disk[each.disk].emplace(each.entry.seq, each.epoch);
  }
  if (!others_ || by_disk.empty()) co_return;
  const std::vector<std::string> addresses =
      (co_await attempt(others_())).value_or(std::vector<std::string>());
  for (auto& [disk, wanted] : by_disk) {
    std::vector<Task<Result<>>> asks;
    asks.reserve(addresses.size());
    for (const std::string& address : addresses) {
      asks.push_back(attempt(take_from(address, disk, wanted)));
    }
    co_await gather(network_.env(), std::move(asks), kLogsAskedAtOnce);
  }
}

// The other log may hold a record in another epoch. A survey for the term 0 fences nobody.
Task<> Repairer::take_from(std::string address, DiskId disk, Wanted& wanted) {
  if (wanted.empty()) co_return;
  rpc::Caller& other = network_.peer(address);
  pb::SurveyRequest survey;
  survey.mutable_successor()->set_disk(disk);
  survey.set_after(wanted.begin()->first - 1);
  const pb::SurveyReply held = co_await other.call(log::kSurvey, survey, kOtherLogAnswersWithin);
  auto headers = load_all<log::RecordHeader>(bytes_in(held.headers()));
  std::erase_if(headers, [&](const log::RecordHeader& each) { return !wanted.contains(each.seq); });
  for (const auto piece : in_pieces(headers, kRecordsFetchedAtOnce)) {
    pb::FetchRequest fetch;
    fetch.set_disk(disk);
    for (const log::RecordHeader& header : piece) {
      pb::RecordName& name = *fetch.add_records();
      name.set_epoch(header.epoch);
      name.set_seq(header.seq);
    }
    Bytes copies = co_await other.call(log::kFetch, fetch, kOtherLogAnswersWithin);
    while (!copies.empty()) store(log::take_record(copies), wanted);
    co_await writer_.drain();
  }
}

void Repairer::store(const log::Record& copy, Wanted& wanted) {
  const Entry good = Listing::of(copy.header).entry;
  // The room beyond that is what lets a full log be emptied.
  if (!space_.allows(Claim::kFront, 0)) return;
  for (auto [next, end] = wanted.equal_range(good.seq); next != end;) {
    const Entry* bad = index_.find(copy.header.disk, next->second, good.seq);
    if (bad == nullptr || !has_same_data(*bad, good)) {
      ++next;
      continue;
    }
    probe("log.record_mended");
    Listing mended{copy.header.disk, next->second, *bad};
    mended.entry.packed_sectors = good.packed_sectors;
    mended.entry.lost = 0;
    mended.entry.copied = 1;
    writer_.submit({mended, copy.data, Claim::kCopy, nullptr});
    next = wanted.erase(next);
  }
}

}  // namespace millpond::logstore
