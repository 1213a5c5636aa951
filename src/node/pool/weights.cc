#include "node/pool/weights.h"

#include "node/pool/store.h"

namespace millpond::poolstore {
namespace {

Task<uint32_t> weigh_slots(const Store& store, Name name, pool::SlotSet slots) {
  const std::shared_ptr<const Location> location = store.locate(name);
  if (!location || !is_packed(location->form)) co_return 0;
  const Result<Bytes> table = co_await attempt(read_table(store.drive(), *location));
  const std::shared_ptr<const Location> now = store.locate(name);
  if (!table || !now || now->serial != location->serial) co_return 0;

  uint32_t count = 0;
  uint64_t bytes = 0;
  for (uint32_t slot = 0; slot < location->blocks; ++slot) {
    if (!slots.contains(slot)) continue;
    const auto [first, second] = stretches_in(*table, location->form, location->blocks, slot);
    const uint64_t length = first.length + second.length;
    // Another copy may have a block that this one lacks.
    bytes += length > 0 ? length : pool::kMostStoredBytes;
    ++count;
  }
  co_return packed_blocks(Form::kPacked, count, bytes);
}

}  // namespace

Task<pb::WeighReply> weigh(const Store& store, pb::WeighRequest request) {
  if (request.node() != store.id()) refuse_addressee(request.node());
  if (request.parts_size() > pool::kMostWeighedAtOnce) {
    throw Error(Code::kInvalid, "too many segments to weigh at once");
  }
  pb::WeighReply reply;
  for (const pb::SlotsOfSegment& part : request.parts()) {
    reply.add_sizes(co_await weigh_slots(store, {request.group(), pool::id_of(part.segment())},
                                         load<pool::SlotSet>(bytes_in(part.slots()))));
  }
  co_return reply;
}

}  // namespace millpond::poolstore
