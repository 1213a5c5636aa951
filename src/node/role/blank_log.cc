#include "node/role/blank_log.h"

#include "node/log/device.h"
#include "node/pool/superblock.h"
#include "node/role/witness.h"
#include "protocol/meta/keys.h"

namespace millpond::node {
namespace {

constexpr Duration kMetadataPause = 500ms;

Task<pb::PoolReport> pool_beside_blank_log(Env& env, const DriveOptions& options) {
  if (!co_await logstore::Device::is_blank(env, options.log_path, options.log_bytes)) co_return {};
  const std::unique_ptr<File> pool = co_await env.open(options.pool_path, options.pool_bytes);
  pb::PoolReport report;
  report.set_node(co_await poolstore::owner_of(*pool));
  *report.mutable_sight() = co_await read_note(*pool);
  co_return report;
}

}  // namespace

Task<bool> must_keep_log_blank(meta::Client meta, DriveOptions options, pb::PoolReport& word) {
  for (;; co_await meta.env.sleep(kMetadataPause)) {
    word = co_await pool_beside_blank_log(meta.env, options);
    const NodeId id = word.node();
    if (id == 0) co_return false;
    meta::Reader reader(meta);
    const auto node = co_await attempt(reader.get(meta::nodes() / options.name));
    if (node) {
      if (!*node || (*node)->record.id() != id) co_return false;
      if (!(*node)->record.may_format_log()) co_return true;
      co_await logstore::Device::open(meta.env, options.log_path, options.log_bytes, id,
                                      /*replaces=*/true);
      co_return false;
    }
    if (node.error().code() == Code::kDenied) throw Error(node.error());
  }
}

}  // namespace millpond::node
