#include "node/pool/borrower.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "protocol/pool/lost_sectors.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

using logstore::Lender;

bool describes(const pool::LoggedRecord& record, const logstore::Entry& entry) {
  const uint64_t offset = entry.offset_sectors * kSectorBytes;
  const uint64_t bytes = std::accumulate(record.sizes.begin(), record.sizes.end(), uint64_t{0});
  return entry.pieces && record.sizes.size() == log::blocks_touched(offset, entry.length) &&
         round_up(bytes, kSectorBytes) == entry.data_bytes() &&
         pool::join_pieces(record.parts, record.sizes) == entry.data_checksum;
}

// Forgets the records that the log holds with other contents than the host has vouched for.
void check_records(const pool::ByReference& message, Lender::Loan& loan) {
  for (size_t i = 0; i < loan.records.size(); ++i) {
    std::optional<logstore::Entry>& entry = loan.records[i];
    if (entry && !describes(message.records[i], *entry)) {
      probe("poolstore.reference_mismatched");
      entry.reset();
    }
  }
}

// Seals a packed block that is named, and says where it is. Nothing if the log does not hold it.
std::optional<Stretches> find_pieces(const pool::ByReference& message, const Lender::Loan& loan,
                                     pool::Address address, pool::ByReference::Slot& slot) {
  pool::Seal& seal = slot.block.seal;
  uint32_t sum = 0;
  uint64_t bytes = 0;
  const auto find = [&](uint32_t number, Stretch& stretch) {
    const std::optional<logstore::Entry>& entry = loan.records[number];
    const pool::LoggedRecord& record = message.records[number];
    if (!entry) return false;
    const uint64_t piece =
        pool::disk_block_of(seal.tag()) - entry->offset_sectors * kSectorBytes / kBlockBytes;
    if (piece >= record.sizes.size()) return false;
    stretch = {
        std::accumulate(record.sizes.begin(), record.sizes.begin() + piece, entry->position()),
        record.sizes[piece]};
    sum =
        bytes == 0 ? record.parts[piece] : join_checksums(sum, record.parts[piece], stretch.length);
    bytes += stretch.length;
    return pool::is_stored_size(bytes);
  };
  Stretches stretches;
  if (!find(slot.source->record, stretches[0]) ||
      (slot.source->second && !find(*slot.source->second, stretches[1]))) {
    return std::nullopt;
  }
  seal = seal_of(address, seal.tag(), sum, bytes);
  return stretches;
}

// Gives `segment` its blocks, and lists the slots that it can give none.
pb::PoolDone resolve(pool::ByReference message, const Lender::Loan& loan, NewSegment& segment) {
  // The table has no room for more. Without second pieces, there are no more records than slots.
  const bool takes_seconds = loan.pins.size() <= message.slots.size();
  pb::PoolDone answer;
  for (uint32_t i = 0; i < message.slots.size(); ++i) {
    pool::ByReference::Slot& slot = message.slots[i];
    std::optional<Stretches> found;
    if (slot.source && (takes_seconds || !slot.source->second)) {
      found = find_pieces(message, loan, segment.name.address(i), slot);
    }
    if (slot.source && !found) answer.add_lacking(i);
    segment.logged.push_back(found.value_or(Stretches{}));
    segment.blocks.push_back(slot.block);
  }
  if (answer.lacking().empty() && checksum_of_seals(message) != message.seals_checksum) {
    // Some block is not what the host takes it for.
    for (uint32_t i = 0; i < message.slots.size(); ++i) {
      if (message.slots[i].source) answer.add_lacking(i);
    }
  }
  return answer;
}

// Throws kDamaged.
void check_message(const Name& name, const pool::ByReference& message) {
  size_t references = 0;
  size_t seconds = 0;
  for (uint32_t slot = 0; slot < message.slots.size(); ++slot) {
    const auto& [source, block] = message.slots[slot];
    references += source.has_value();
    seconds += source && source->second;
    if (!source) check_arrival(name.address(slot), block);
  }
  if (references < pool::kLeastReferences || message.records.size() > references + seconds) {
    throw Error(Code::kDamaged, "a write by reference names too few blocks");
  }
}

}  // namespace

Task<> Borrower::open_log() {
  if (!store_.reads_log()) store_.read_log_through(co_await env_.open_to_read(log_path_));
}

Task<> Borrower::reconcile() {
  if (store_.unsettled().empty()) co_return;
  const Pins missing =
      co_await lender_.call_once_served(env_, [](Lender& lender) { return lender.missing(); });
  if (const size_t incomplete = store_.note_incomplete(missing); incomplete > 0) {
    probe("poolstore.incomplete_found");
    spdlog::warn("{} no longer holds the blocks of {} segments: they are copied from other nodes",
                 log_path_, incomplete);
  }
  co_await open_log();
}

// One that cannot be read may be sound too.
Task<> Borrower::find_sound_blocks(File& log, Name name, std::vector<uint64_t>& positions) {
  const std::shared_ptr<const Location> location = store_.locate(name);
  if (!location || !is_scattered(location->form)) co_return;
  const uint32_t blocks = location->blocks;
  const Bytes table = co_await read_table(store_.drive(), *location);
  const pool::SealedRun run =
      (co_await read_blocks(env_, {store_.drive(), &log}, *location, name.address(), blocks)).run;
  for (uint32_t slot = 0; slot < blocks; ++slot) {
    if (!is_intact(name.address(slot), run.seal(slot), run.block(slot)) &&
        !pool::is_unreadable(run.seal(slot))) {
      continue;
    }
    for (uint32_t piece = 0; piece < places_per_slot(location->form); ++piece) {
      if (is_packed(location->form)) {
        const Stretch stretch = stretches_in(table, location->form, blocks, slot).at(piece);
        if (stretch.length > 0 && !stretch.is_own) positions.push_back(stretch.position);
      } else if (const Place place = place_in(table, blocks, piece * blocks + slot);
                 !place.is_own()) {
        positions.push_back(place.sector * kSectorBytes);
      }
    }
  }
}

Task<> Borrower::keep_sound_blocks() {
  std::vector<Name> incomplete;
  for (const auto& [name, bad_block] : store_.bad_blocks()) {
    if (bad_block.is_incomplete) incomplete.push_back(name);
  }
  if (incomplete.empty()) co_return;
  const Result<std::unique_ptr<File>> log = co_await attempt(env_.open_to_read(log_path_));
  if (!log) co_return;
  std::vector<uint64_t> positions;
  for (const Name& name : incomplete) {
    while (!co_await attempt(find_sound_blocks(**log, name, positions))) co_await env_.sleep(1s);
  }
  co_await attempt(lender_.call(
      env_, [positions = std::move(positions)](Lender& lender) { lender.keep_only(positions); }));
}

Task<> Borrower::give_back(Pins pins) {
  co_await attempt(
      lender_.call(env_, [pins = std::move(pins)](Lender& lender) { lender.give_back(pins); }));
}

Task<> Borrower::return_pins() {
  while (true) co_await give_back(co_await store_.take_spare_pins());
}

Task<pb::PoolDone> Borrower::put(NewSegment segment, pool::ByReference message) {
  check_message(segment.name, message);
  pb::PoolDone answer;
  // A host before 0.8.0 names plain records. Told this, it sends their blocks.
  answer.set_log_is_full(true);
  if (message.records.front().sizes.empty()) co_return answer;
  std::vector<Lender::Wanted> wanted;
  wanted.reserve(message.records.size());
  for (const pool::LoggedRecord& record : message.records) {
    wanted.push_back({record.epoch, record.seq});
  }
  const auto lend = [disk = message.disk, wanted = std::move(wanted)](Lender& lender) {
    return lender.lend(disk, wanted);
  };
  std::optional<Lender::Loan> loan =
      (co_await attempt(lender_.call(env_, lend))).value_or(std::nullopt);
  if (loan && co_await attempt(open_log())) {
    check_records(message, *loan);
    answer = resolve(std::move(message), *loan, segment);
  }
  if (answer.log_is_full() || !answer.lacking().empty()) {
    if (loan) co_await give_back(std::move(loan->pins));
    co_return answer;
  }
  probe("poolstore.scattered");
  segment.pins = std::move(loan->pins);
  co_await store_.put(std::move(segment));
  co_return answer;
}

}  // namespace millpond::poolstore
