#include "node/pool/borrower.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "protocol/pool/lost_sectors.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

using logstore::Lender;

bool describes(const pool::LoggedRecord& record, const logstore::Entry& entry) {
  const uint64_t offset = entry.offset_sectors * kSectorBytes;
  if (record.sizes.empty()) {
    return !entry.pieces &&
           pool::join_parts(offset, entry.length, record.parts) == entry.data_checksum;
  }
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

// What one record has of one block.
struct Piece {
  Place place;
  uint32_t checksum = 0;
};

std::optional<Piece> piece_of(const std::optional<logstore::Entry>& entry,
                              const pool::LoggedRecord& record, uint64_t block) {
  if (!entry) return std::nullopt;
  const uint64_t start = entry->offset_sectors * kSectorBytes;
  const uint64_t part = block - start / kBlockBytes;
  if (part >= record.parts.size()) return std::nullopt;
  const uint64_t from = std::max(start, block * kBlockBytes);
  const uint64_t to = std::min(start + entry->length, (block + 1) * kBlockBytes);
  const auto skipped = static_cast<uint16_t>((from - start) / kSectorBytes);
  const bool packed = entry->packed_sectors != 0;
  return Piece{{.sector = entry->sector + (packed ? 0 : skipped),
                .packed_sectors = static_cast<uint16_t>(entry->packed_sectors),
                .sectors_before = static_cast<uint16_t>(from % kBlockBytes / kSectorBytes),
                .sectors_after = static_cast<uint16_t>(-to % kBlockBytes / kSectorBytes),
                .sectors_into_data = packed ? skipped : uint16_t{0}},
               record.parts[part]};
}

// The checksum of a block with these pieces, which are in order, among zeros.
uint32_t checksum_of(std::span<const Piece> pieces) {
  uint32_t sum = 0;
  uint64_t reached = 0;
  for (const auto& [place, part] : pieces) {
    sum = join_checksums(checksum_zeros(place.start() - reached, sum), part, place.length());
    reached = place.end();
  }
  return checksum_zeros(kBlockBytes - reached, sum);
}

// Seals a block that is named, and gives its places. False if the log does not hold just that.
bool find_in_log(const pool::ByReference& message, const Lender::Loan& loan, pool::Address address,
                 pool::ByReference::Slot& slot, std::array<Piece, 2>& pieces) {
  const pool::Source source = *slot.source;
  pool::Seal& seal = slot.block.seal;
  const auto find = [&](uint32_t record, Piece& piece) {
    const auto found =
        piece_of(loan.records[record], message.records[record], pool::disk_block_of(seal.tag()));
    piece = found.value_or(Piece{});
    return found.has_value();
  };
  if (!find(source.record, pieces[0])) return false;
  if (!source.is_pieced) {
    seal = seal_of(address, seal.tag(), pieces[0].checksum);
    return pieces[0].place.length() == kBlockBytes;
  }
  if (source.second &&
      (!find(*source.second, pieces[1]) || pieces[1].place.start() < pieces[0].place.end())) {
    return false;
  }
  const uint32_t sum = checksum_of(std::span(pieces).first(source.second ? 2 : 1));
  return seal_of(address, seal.tag(), sum).checksum == seal.checksum;
}

// Gives `segment` its blocks, and lists the slots that it can give none.
pb::PoolDone resolve(pool::ByReference message, const Lender::Loan& loan, NewSegment& segment) {
  // The table has no room for more. Without second pieces, there are no more records than slots.
  const bool too_many_pins = loan.pins.size() > message.slots.size();
  pb::PoolDone answer;
  for (pool::ByReference::Slot& slot : message.slots) {
    const pool::Address address = segment.name.address(segment.count());
    const bool is_paired = slot.source && slot.source->second;
    std::array<Piece, 2> pieces;
    if (slot.source &&
        ((is_paired && too_many_pins) || !find_in_log(message, loan, address, slot, pieces))) {
      answer.add_lacking(address.slot);
    }
    segment.blocks.push_back(std::move(slot.block));
    segment.places.push_back(pieces[0].place);
    if (is_paired) {
      probe("poolstore.paired");
      segment.second_places.resize(message.slots.size());
      segment.second_places[address.slot] = pieces[1].place;
    }
  }
  return answer;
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

// As resolve, for records of pieces.
pb::PoolDone resolve_pieces(pool::ByReference message, const Lender::Loan& loan,
                            NewSegment& segment) {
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
  if (const size_t hollow = store_.note_hollow(missing); hollow > 0) {
    probe("poolstore.hollow_found");
    spdlog::warn("{} no longer holds the blocks of {} segments: they are copied from other nodes",
                 log_path_, hollow);
  }
  co_await open_log();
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
  pb::PoolDone answer;
  if (loan && co_await attempt(open_log())) {
    check_records(message, *loan);
    const bool names_pieces = !message.records.front().sizes.empty();
    answer = (names_pieces ? resolve_pieces : resolve)(std::move(message), *loan, segment);
  } else {
    answer.set_log_is_full(true);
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
