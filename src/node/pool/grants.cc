#include "node/pool/grants.h"

#include <map>

#include "protocol/log/protocol.h"
#include "protocol/pool/protocol.h"
#include "protocol/pool/reference.h"

namespace millpond::poolstore {
namespace {

void check_write(const rpc::Connection& from, const Bytes& request) {
  if (from.peer_has(pool::right_to(pool::decode_transfer(request).address.segment))) return;
  throw rpc::forbid(from.peer(), "write to a layer without a grant");
}

void check_references(const rpc::Connection& from, const Bytes& request) {
  check_write(from, request);
  const pool::ByReference named = pool::decode_references(request.slice(sizeof(pool::Transfer)),
                                                          pool::decode_transfer(request).count);
  uint32_t term = 0;
  for (const auto& record : named.records) term = std::max(term, log::term_of(record.epoch));
  if (!from.peer_has(log::right_to(named.disk, term)))
    throw rpc::forbid(from.peer(), "name a disk's records without a grant");
}

// A grant outlasts its term, and would let a former owner erase what it has committed. So the
// metadata decides: the host must fill the layer now, in the segment's term. It
// erases only to tidy up, and the cleaner finds the rest.
Task<Rope> erase_own(const rpc::Router& router, meta::Client meta, const rpc::Connection& from,
                     pb::EraseRequest request) {
  meta.patience = 1s;
  meta::Reader reader(meta);
  std::vector<pool::StoredSegment> segments = pool::decode_segments(request.segments());
  std::map<LayerId, std::optional<pb::Layer>> own;
  for (const pool::StoredSegment& segment : segments) {
    if (!own.try_emplace(segment.id.layer).second) continue;
    const auto layer = co_await reader.get(meta::layers() / segment.id.layer);
    if (!layer) continue;
    const auto disk = co_await reader.get(meta::disks() / layer->record.disk());
    if (disk && disk->record.owner() == from.peer().host) own[segment.id.layer] = layer->record;
  }
  std::erase_if(segments, [&](const pool::StoredSegment& segment) {
    const std::optional<pb::Layer>& layer = own[segment.id.layer];
    return !layer || segment.id.writer_term() != layer->term();
  });
  request.set_segments(pool::encode_segments(segments));
  co_return co_await router.calls.at(pool::kErase.id)(flatten(rpc::encode(request)));
}

}  // namespace

void require_grants(rpc::Router& router, meta::Client meta) {
  router.check_hosts(pool::kWrite, check_write);
  router.check_hosts(pool::kWriteStraight, check_write);
  router.check_hosts(pool::kWriteByReference, check_references);
  router.for_hosts(pool::kErase, std::bind_front(erase_own, std::cref(router), meta));
}

}  // namespace millpond::poolstore
