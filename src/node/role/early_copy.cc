#include "node/role/early_copy.h"

namespace millpond::node {
namespace {

// In an ordinary start the view comes sooner, and callers wait instead of being refused.
constexpr Duration kViewIsDue = 1s;

class BorrowedListener final : public Listener {
 public:
  explicit BorrowedListener(Listener& listener) : listener_(listener) {}

  Task<std::unique_ptr<Stream>> accept() override { return listener_.accept(); }
  std::string address() const override { return listener_.address(); }

 private:
  Listener& listener_;
};

}  // namespace

Task<> serve_only_copy(rpc::Network& network, Listener& listener, history::Copy& copy,
                       cluster::Directory& directory) {
  const auto has_view = [&directory, own = copy.state().cluster()] {
    const pb::ClusterView& view = directory.view();
    return view.cluster() != 0 && (own == 0 || own == view.cluster() || !view.nodes().empty());
  };
  const Time due = network.env().now() + kViewIsDue;
  while (!has_view() && co_await directory.changed().wait_until(due)) {
  }
  if (has_view()) co_return;
  rpc::Router router;
  router.is_partial = true;
  copy.route(router);
  const rpc::Server server(network, std::make_unique<BorrowedListener>(listener), router);
  while (!has_view()) co_await directory.changed().wait();
}

}  // namespace millpond::node
