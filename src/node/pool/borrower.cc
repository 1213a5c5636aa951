#include "node/pool/borrower.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

using logstore::Lender;

// Forgets the records that the log holds with other contents than the host has vouched for.
void check_records(const pool::ByReference& message, Lender::Loan& loan) {
  for (size_t i = 0; i < loan.records.size(); ++i) {
    std::optional<logstore::Entry>& entry = loan.records[i];
    if (entry && pool::join_parts(entry->offset_sectors * kSectorBytes, entry->length,
                                  message.records[i].parts) != entry->data_checksum) {
      probe("poolstore.reference_mismatched");
      entry.reset();
    }
  }
}

Place place_within(const logstore::Entry& entry, uint64_t offset) {
  const auto sectors = static_cast<uint16_t>(offset / kSectorBytes);
  if (entry.packed_sectors == 0) return {entry.sector + sectors};
  return {entry.sector, static_cast<uint16_t>(entry.packed_sectors), sectors};
}

// Gives `segment` its blocks, and lists the slots that it can give none.
pb::PoolDone resolve(pool::ByReference message, const Lender::Loan& loan, NewSegment& segment) {
  pb::PoolDone answer;
  for (auto& [record, block] : message.slots) {
    const pool::Address address = segment.name.address(segment.count());
    const uint64_t tag = block.seal.tag();
    Place place;
    if (record) {
      const std::optional<logstore::Entry>& entry = loan.records[*record];
      const uint64_t start = entry ? entry->offset_sectors * kSectorBytes : 0;
      if (entry && tag >= ceil_div(start, kBlockBytes) &&
          tag < (start + entry->length) / kBlockBytes) {
        block.seal =
            seal_of(address, tag, message.records[*record].parts[tag - start / kBlockBytes]);
        place = place_within(*entry, tag * kBlockBytes - start);
      } else {
        answer.add_lacking(address.slot);
      }
    }
    segment.blocks.push_back(std::move(block));
    segment.places.push_back(place);
  }
  return answer;
}

// Throws kDamaged.
void check_message(const Name& name, const pool::ByReference& message) {
  size_t references = 0;
  for (uint32_t slot = 0; slot < message.slots.size(); ++slot) {
    const auto& [record, block] = message.slots[slot];
    references += record.has_value();
    if (!record) check_arrival(name.address(slot), block);
  }
  if (references < pool::kLeastReferences || message.records.size() > references) {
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
  if (const size_t hollow = store_.drop_hollow(missing); hollow > 0) {
    probe("poolstore.hollow_dropped");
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
    answer = resolve(std::move(message), *loan, segment);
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
