#include "host/disk/read_queue.h"

#include "runtime/base/probe.h"
#include "storage/pool/gathering.h"

namespace millpond::disk {
namespace {

// A guest that waits for this many misses at once is no desktop, but a database or a benchmark.
constexpr size_t kMissesOfAFlood = 8;

}  // namespace

struct ReadQueue::Read final : Link, pool::Gathering, spares::Recycled {
  Read(ReadQueue& owner, Piece bytes, nbd::Ticket reply)
      : queue(owner),
        range(bytes),
        ticket(reply),
        request(owner.disk_.meter_.begin_read()),
        renewal(owner.disk_.appender_->ask_to_confirm()) {}

  void on_gathered() override {
    unlink();
    --queue.gathering_count_;
    queue.on_gathered(Owned(this));
  }

  void answer() {
    if (!data) return ticket.fail(data.error());
    request.finish(range.length);
    ticket.succeed(std::move(*data));
  }

  ReadQueue& queue;
  const Piece range;
  const nbd::Ticket ticket;
  Meter::Request request;
  const uint64_t renewal;
  absl::InlinedVector<map::Extent, 2> extents;
  pool::Favour favour = pool::Favour::kNo;
  Result<Rope> data;
};

ReadQueue::ReadQueue(Disk& disk) : disk_(disk), tasks_(disk.context_.env) {
  tasks_.spawn(await_grants());
}

ReadQueue::Owned ReadQueue::take_first(Link& list) {
  Owned read(&static_cast<Read&>(list.front()));
  read->unlink();
  return read;
}

void ReadQueue::close() {
  while (!gathering_.alone()) take_first(gathering_);
  while (!unconfirmed_.alone()) take_first(unconfirmed_);
  tasks_.cancel();
}

bool ReadQueue::try_add(uint64_t offset, uint32_t length, nbd::Ticket ticket) {
  const Reading& reading = disk_.reading_;
  pool::Client& pool = disk_.context_.pool;
  if (!disk_.admission_gate_.reads_are_free() || !disk_.has_lease() ||
      !reading.try_locate(offset, length)) {
    return false;
  }
  auto read = std::make_unique<Read>(*this, Piece{offset, length}, ticket);
  read->extents.assign(reading.scratch.begin(), reading.scratch.end());
  for (const auto& [blocks, address] : read->extents)
    pool.gather_into(*address, blocks.count, *read);
  const map::BlockRange blocks = blocks_of(offset, length);
  reading.note_read(blocks);
  if (!read->has_gaps()) {
    on_gathered(std::move(read));
    return true;
  }
  const std::optional<pool::Favour> favour =
      pool.can_fetch(*read) ? reading.try_note_miss(blocks) : std::nullopt;
  if (!favour) {
    tasks_.spawn(read_slowly(std::move(read), std::nullopt));
    return true;
  }
  read->favour = favour_for(*read, *favour);
  pool.fetch(*read, read->favour);
  ++gathering_count_;
  gathering_.push_back(*read.release());
  return true;
}

// Other clones may want any block of an image, and of whatever else lies under a clone's own layer.
pool::Favour ReadQueue::favour_for(const Read& read, pool::Favour by_cache) {
  // A flood's reads are answered in batches, after each of which few are left.
  if (gathering_count_ >= kMissesOfAFlood) {
    flood_left_ = kMissesOfAFlood;
  } else if (flood_left_ == 0) {
    return by_cache;
  } else {
    --flood_left_;
  }
  if (by_cache == pool::Favour::kYes) return by_cache;
  const pb::Disk& disk = disk_.record();
  const bool is_own =
      disk.origin_layer() == 0 || std::ranges::all_of(read.extents, [&](const map::Extent& extent) {
        return extent.address->segment.layer == disk.layer();
      });
  return is_own ? pool::Favour::kIfRepeated : by_cache;
}

void ReadQueue::on_gathered(Owned read) {
  const Piece range = read->range;
  std::optional<Rope> data;
  if (read->is_whole()) data = assemble(read->extents, read->runs(), range.offset, range.length);
  if (!data) {
    probe("disk.read_fell_back");
    const pool::Favour favour = read->favour;
    return tasks_.spawn(read_slowly(std::move(read), favour));
  }
  disk_.context_.pool.counts().all += map::count_data(read->extents);
  read->data = std::move(*data);
  conclude(std::move(read));
}

// With no `favour`, the miss is yet to be noted.
Task<> ReadQueue::read_slowly(Owned read, std::optional<pool::Favour> favour) {
  const Piece range = read->range;
  read->runs().clear();
  read->data = co_await attempt(disk_.reading_.read_missed(range.offset, range.length, favour));
  conclude(std::move(read));
}

// An error waits for the logs too, as in Disk::read.
void ReadQueue::conclude(Owned read) {
  if (disk_.appender_->is_granted(read->renewal)) return read->answer();
  least_renewal_ = std::min(least_renewal_, read->renewal);
  unconfirmed_.push_back(*read.release());
  has_unconfirmed_.notify_all();
}

Task<> ReadQueue::await_grants() {
  while (true) {
    while (unconfirmed_.alone()) co_await has_unconfirmed_.wait();
    try {
      co_await disk_.appender_->wait_for_lease(least_renewal_);
    } catch (const Error& error) {
      while (!unconfirmed_.alone()) take_first(unconfirmed_)->ticket.fail(error);
    }
    least_renewal_ = UINT64_MAX;
    Link waiting;
    while (!unconfirmed_.alone()) waiting.push_back(unconfirmed_.front());
    while (!waiting.alone()) conclude(take_first(waiting));
  }
}

}  // namespace millpond::disk
