#include "node/shard/shard.h"

#include "runtime/base/probe.h"

namespace millpond::shard {
namespace {

// Tables are 0.4% of the blocks that they list, so an eighth of the memory serves 30 times all of
// it.
constexpr uint64_t kShareForLocations = 8;
constexpr Duration kReportInterval = 50ms;

}  // namespace

struct Shard::Drive {
  Source source;
  uint64_t number;
  Semaphore reading;
  std::unique_ptr<File> pool{};
  std::unique_ptr<File> log{};  // opened for the first segment that lies in it
  Semaphore opening{};
  uint64_t unreported_requests = 0;
};

Shard::Shard(Env& env, uint64_t cache_bytes, uint64_t reads_at_once, std::string address)
    : env_(env),
      reads_at_once_(reads_at_once),
      address_(std::move(address)),
      locations_(std::max(cache_bytes / kShareForLocations, 64 * kKiB)),
      cached_(env, cache_bytes - cache_bytes / kShareForLocations, {}, pool::Check::kNo,
              pool::Keeps::kAny),
      tasks_(env) {
  tasks_.spawn(report_requests());
}

void Shard::route(rpc::Router& router) {
  router.on(pool::kRead, std::bind_front(&Shard::answer, this));
}

void Shard::attach(Source source) {
  drives_.emplace_back(new Drive{std::move(source), ++drives_attached_, Semaphore(reads_at_once_)});
  tasks_.spawn(open_ahead(drives_.back()));
}

void Shard::detach(const BootId& boot) {
  std::erase_if(drives_, [&](const DrivePtr& drive) { return drive->source.boot == boot; });
}

Shard::DrivePtr Shard::admit(NodeId node) {
  for (const DrivePtr& drive : drives_) {
    if (drive->source.node != node) continue;
    if (drive->unreported_requests++ == 0) requested_.notify_all();
    return drive;
  }
  poolstore::refuse_addressee(node);
}

Task<Rope> Shard::answer(Bytes request) {
  const pool::Transfer transfer = pool::decode_transfer(request);
  if (transfer.purpose == pool::Purpose::kUpkeep) {
    throw Error(Code::kInvalid, "a shard answers from its cache, and so not for upkeep");
  }
  const DrivePtr drive = admit(transfer.node);
  co_return poolstore::answer_with(co_await read_from(*drive, {transfer.address, transfer.count}),
                                   drive->source.boot);
}

Task<pool::SealedRuns> Shard::read(NodeId node, pool::Step step) {
  const DrivePtr drive = admit(node);
  co_return co_await read_from(*drive, step);
}

void Shard::offer(pool::Address address, const pool::SealedBlocks& blocks) {
  pool::ExtentCache& cache = cached_.cache();
  if (cache.held_bytes() + blocks.size() * kBlockBytes > cache.capacity_bytes() / 4 * 3) return;
  cache.insert(address, pool::join_blocks(blocks));
}

Task<pool::SealedRuns> Shard::read_from(Drive& drive, pool::Step step) {
  const auto favour = step.is_passing != 0 ? pool::Favour::kIfRepeated : pool::Favour::kNo;
  bool missing_here = false;
  const auto loader = [&](pool::Address first, uint32_t blocks) {
    return load(drive, first, blocks, missing_here);
  };
  while (true) {
    try {
      co_return co_await cached_.read_with(loader, step.address, step.count, favour);
    } catch (const Error& error) {
      if (missing_here) co_return {};
      // A load that this read only joined may have been another drive's.
      if (error.code() != Code::kNotFound) throw;
    }
  }
}

Task<pool::SealedRun> Shard::load(Drive& drive, pool::Address address, uint32_t count,
                                  bool& missing) {
  const Locations::Key key{drive.number, {address.group, address.segment}};
  const auto covers = [&](const Locations::Pointer& location) {
    return location && address.slot + count <= location->blocks;
  };
  Locations::Pointer location = locations_.find(key);
  if (!covers(location)) {
    const auto locate = [key](poolstore::Reads& store) { return store.locate(key.name); };
    location = locations_.learn(key, co_await drive.source.store.call(env_, locate));
  }
  while (covers(location)) {
    const bool in_log = is_scattered(location->form);
    if (!drive.pool || (in_log && !drive.log)) co_await open_files(drive, in_log);
    Semaphore::Permit turn = co_await drive.reading.acquire();
    poolstore::BlocksRead read =
        co_await read_blocks(env_, {*drive.pool, drive.log.get()}, *location, address, count);
    turn = {};
    if (read.intact) co_return std::move(read.run);

    const uint64_t serial = location->serial;
    const auto relocate = [key, serial](poolstore::Reads& store) {
      return store.relocate(key.name, serial);
    };
    location = locations_.learn(key, co_await drive.source.store.call(env_, relocate));
    if (location && location->serial == serial) co_return std::move(read.run);
    probe("shard.location_outdated");
  }
  missing = true;
  throw Error(Code::kNotFound, "there is no such segment");
}

Task<> Shard::open_files(Drive& drive, bool log_too) {
  const Semaphore::Permit turn = co_await drive.opening.acquire();
  try {
    if (!drive.pool) drive.pool = co_await env_.open_to_read(drive.source.pool_path);
    if (log_too && !drive.log) drive.log = co_await env_.open_to_read(drive.source.log_path);
  } catch (const Error& error) {
    throw Error(Code::kUnavailable, "{}", error.what());
  }
}

Task<> Shard::open_ahead(DrivePtr drive) { co_await attempt(open_files(*drive, false)); }

// Upkeep gives way to guests, and so must hear of them.
Task<> Shard::report_requests() {
  while (true) {
    co_await requested_.wait();
    co_await env_.sleep(kReportInterval);
    for (const DrivePtr& drive : drives_) {
      const uint64_t count = std::exchange(drive->unreported_requests, 0);
      if (count == 0) continue;
      drive->source.store.tell(
          [count](poolstore::Reads& store) { store.count_guest_requests(count); });
    }
  }
}

}  // namespace millpond::shard
