#include "host/cache/swarm.h"

#include "host/cache/stored_blocks.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "storage/pool/cached_reader.h"

namespace millpond::cache {
namespace {

constexpr uint32_t kShareUnitBlocks = 64;
constexpr int kShareLane = 1;
// A member may first have to hear of the image, and then to wait for a node.
constexpr Duration kPatienceForNews = 2s;
constexpr Duration kShareTimeout = 5s;
constexpr Duration kLongestTurn = 30s;

// Gives the indexes of those that are still lacking.
std::vector<size_t> take_nearby(Library& library, std::span<const pool::Step> steps,
                                std::vector<Fetched>& found) {
  std::vector<size_t> lacking;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (found[i].blocks.count() > 0) continue;
    found[i] = {steps[i].address, find_nearby(library, steps[i]).value_or(pool::SealedRun())};
    if (found[i].blocks.count() == 0) lacking.push_back(i);
  }
  return lacking;
}

// Members want the same blocks at about the same time. They take turns, so the first has them
// fetched and the rest find them in memory.
Task<Rope> gather_share(Library& library, Image& image, std::vector<pool::Step> steps) {
  std::vector<Fetched> found(steps.size());
  for (size_t i = 0; i < steps.size(); ++i) {
    const auto [address, count, unused] = steps[i];
    if (!library.file || !library.file->holds(address) || library.shares.find(steps[i])) continue;
    pool::SealedRun run = co_await library.file->read(address, count);
    if (run.count() == count) found[i] = {address, std::move(run)};
  }
  if (!take_nearby(library, steps, found).empty()) {
    const Semaphore::Permit turn = co_await library.sharing.acquire();
    const std::vector<size_t> places = take_nearby(library, steps, found);
    std::vector<pool::Step> remote;
    remote.reserve(places.size());
    for (const size_t place : places) remote.push_back(steps[place]);
    // The turn is the whole host's, and these blocks may be on nodes that are away.
    std::vector<pool::SealedRun> runs = co_await with_timeout(
        library.env, kLongestTurn, library.fetch_from_nodes(std::move(remote)));
    for (size_t i = 0; i < places.size(); ++i) {
      found[places[i]].blocks = std::move(runs[i]);
      if (!found[places[i]].has_plain_blocks()) library.shares.add(found[places[i]]);
      co_await remember(library, found[places[i]],
                        image.whole ? pool::Favour::kNo : pool::Favour::kYes);
    }
  }
  pool::SealedRuns all;
  for (Fetched& piece : co_await pack_plain(library, image, std::move(found))) {
    library.shares.add(piece);
    all.push_back(std::move(piece.blocks));
  }
  Rope answer;
  pool::append_runs(answer, all);
  co_return answer;
}

Task<Bytes> take_own_share(Library& library, Image& image, std::vector<pool::Step> steps) {
  co_return flatten(co_await gather_share(library, image, std::move(steps)));
}

pb::ShareRequest share_request(const Image& image, std::span<const pool::Step> steps) {
  pb::ShareRequest request;
  request.set_layer(image.layer);
  request.set_image(image.record.id());
  request.set_steps(pool::encode_steps(steps));
  return request;
}

}  // namespace

Swarm::Swarm(Env& env, const pb::WarmOrder& order) : own_place_(order.place()), readmissions_(env) {
  for (const std::string& address : order.swarm()) members_.push_back({address});
}

bool Swarm::is_of(const pb::WarmOrder& order) const {
  return own_place_ == order.place() &&
         std::ranges::equal(members_, order.swarm(), {}, &Member::address);
}

Task<std::vector<pool::SealedRun>> Swarm::fetch(Library& library, Image& image,
                                                std::span<const pool::Step> steps) {
  std::vector<pool::SealedRun> runs(steps.size());
  std::vector<std::vector<PeerRead>> peer_reads(members_.size());
  for (size_t i = 0; i < steps.size(); ++i) {
    pool::Address unit = steps[i].address;
    unit.slot /= kShareUnitBlocks;
    peer_reads[hash_of(unit) % members_.size()].push_back({steps[i], &runs[i]});
  }
  std::vector<Task<>> requests;
  for (size_t member = 0; member < members_.size(); ++member) {
    if (members_[member].is_left_out) {
      if (members_[member].failures.impose(library.env.now())) {
        readmissions_.spawn(readmit(library, member, share_request(image, {})));
      }
      continue;
    }
    for (const auto piece : in_pieces(peer_reads[member], pool::kMostStepsAtOnce)) {
      requests.push_back(ask(library, image, member, piece));
    }
  }
  co_await run_all(library.env, std::move(requests));
  co_return runs;
}

Task<> Swarm::ask(Library& library, Image& image, size_t member,
                  std::span<const PeerRead> peer_reads) {
  std::vector<pool::Step> steps;
  steps.reserve(peer_reads.size());
  uint32_t total = 0;
  for (const PeerRead& peer_read : peer_reads) total += steps.emplace_back(peer_read.step).count;
  pb::ShareRequest request = share_request(image, steps);
  try {
    const bool own = member == own_place_;
    const pool::SealedRun all = pool::decode_run(
        co_await (own ? take_own_share(library, image, std::move(steps))
                      : library.network.peer(members_[member].address, kShareLane)
                            .call(images::kShare, std::move(request), kShareTimeout)),
        total);
    if (!own) library.taken_blocks += total;
    uint32_t first = 0;
    for (const auto& [step, blocks] : peer_reads) {
      pool::SealedRun run =
          pool::part_of(all, std::exchange(first, first + step.count), step.count);
      if (is_intact(step.address, run)) *blocks = std::move(run);
    }
  } catch (const Error&) {
    probe("cache.share_not_given");
    members_[member].is_left_out = true;
    members_[member].failures.impose(library.env.now());
  }
}

// The request is for no blocks, so nothing waits for a member that is still silent.
Task<> Swarm::readmit(Library& library, size_t member, pb::ShareRequest request) {
  if (member != own_place_) {
    rpc::Caller& peer = library.network.peer(members_[member].address, kShareLane);
    if (!co_await attempt(peer.call(images::kShare, std::move(request), kShareTimeout))) co_return;
  }
  members_[member].is_left_out = false;
}

// In another history of the metadata, the same addresses may hold other blocks.
Task<Rope> give_share(Library& library, pb::ShareRequest request) {
  std::vector<pool::Step> steps = pool::decode_steps(request.steps());
  const std::shared_ptr<Image> image = library.image_of(request.layer());
  for (const Time give_up = library.env.now() + kPatienceForNews;
       !image->is_image() || image->record.id() != request.image();) {
    library.look_soon();
    if (library.env.now() >= give_up) throw Error(Code::kNotFound, "the host has no such image");
    co_await library.changed.wait_until(give_up);
  }
  Rope answer = co_await gather_share(library, *image, steps);
  for (const pool::Step& step : steps) library.given_blocks += step.count;
  co_return answer;
}

}  // namespace millpond::cache
