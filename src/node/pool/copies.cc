#include "node/pool/copies.h"

namespace millpond::poolstore {

Copies::Copies(pool::Peers& peers, meta::Client meta, Store& store, Repairer& repairer,
               rpc::Router& router)
    : store_(store),
      repairer_(repairer),
      client_(peers.network(), peers.directory(), meta, 0),
      copier_(client_, std::bind_front(&Copies::read_own, this)) {
  router.on(pool::kReadTags, std::bind_front(&Copies::read_tags, this));
  router.on(pool::kCopy, std::bind_front(&Copies::copy, this));
}

Task<pool::SealedBlocks> Copies::read_own(pool::Address first, uint32_t count) {
  std::optional<pool::SealedBlocks> blocks = co_await store_.read(first, count);
  if (blocks && is_complete(*blocks)) co_return std::move(*blocks);
  if (blocks) repairer_.suspect({first.group, first.segment});
  co_return {};
}

Task<pb::TagsReply> Copies::read_tags(pb::TagsRequest request) {
  const Semaphore::Permit turn = co_await listings_.acquire();
  co_return co_await copier_.read_tags(std::move(request));
}

Task<pb::CopyReply> Copies::copy(pb::CopyRequest request) {
  if (request.has_repacking()) throw Error(Code::kNoKey, "a node has no keys");
  const Semaphore::Permit memory =
      co_await blocks_.acquire(request.blocks().size() / sizeof(pool::ListedBlock));
  co_return co_await copier_.copy(std::move(request));
}

}  // namespace millpond::poolstore
