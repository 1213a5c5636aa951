#include "node/role/blank_log.h"

#include "node/log/device.h"
#include "node/pool/superblock.h"
#include "node/role/witness.h"
#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::node {
namespace {

constexpr Duration kBetweenLooksAtLog = 250ms;

Task<bool> has_blank_log(Env& env, const DriveOptions& options) {
  return logstore::Device::is_blank(env, options.log_path, options.log_bytes);
}

Task<NodeId> owner_of_pool(Task<std::unique_ptr<File>> opening) {
  const std::unique_ptr<File> pool = co_await opening;
  co_return co_await poolstore::owner_of(*pool);
}

Task<> serve_copy_alone(BlankLog& drive) {
  Env& env = drive.meta.env;
  const auto store =
      co_await poolstore::Store::open(env, drive.options.pool_path, drive.options.pool_bytes);
  history::Copy copy(env, *store);
  Witness witness(store->drive(), copy, drive.meta, std::make_shared<std::atomic<bool>>());
  co_await witness.recall();
  rpc::Router router;
  router.is_partial = true;
  copy.route(router);
  std::unique_ptr<Listener> listener = drive.listen();
  drive.word.set_node(store->id());
  drive.word.set_address(listener->address());
  const rpc::Server server(drive.network, std::move(listener), router);
  probe("node.served_copy_beside_blank_log");
  for (;; co_await env.sleep(kBetweenLooksAtLog)) *drive.word.mutable_sight() = witness.sight();
}

Task<> keep_serving_copy(BlankLog& drive) {
  for (Backoff pauses(kBetweenLooksAtLog, 10s);; co_await attempt(serve_copy_alone(drive))) {
    co_await drive.meta.env.sleep(pauses.next());
  }
}

}  // namespace

Task<bool> outlast_blank_log(BlankLog drive) {
  Env& env = drive.meta.env;
  const DriveOptions& options = drive.options;
  if (!co_await has_blank_log(env, options)) co_return true;
  const NodeId id = co_await owner_of_pool(env.open(options.pool_path, options.pool_bytes));
  if (id == 0) co_return true;
  TaskGroup serving(env);
  serving.spawn(keep_serving_copy(drive));
  for (;;) {
    meta::Reader reader(drive.meta);
    const auto node = co_await attempt(reader.get(meta::nodes() / options.name));
    if (!node && node.error().code() == Code::kDenied) throw Error(node.error());
    if (node && (!*node || (*node)->record.id() != id)) co_return true;
    if (node && (*node)->record.may_format_log()) {
      co_await logstore::Device::open(env, options.log_path, options.log_bytes, id,
                                      /*replaces=*/true);
      co_return true;
    }
    if (node) drive.on_wait();
    co_await env.sleep(kBetweenLooksAtLog);
    const Result<NodeId> now = co_await attempt(owner_of_pool(env.open_to_read(options.pool_path)));
    if (now.value_or(0) != id || !co_await has_blank_log(env, options)) co_return false;
  }
}

}  // namespace millpond::node
