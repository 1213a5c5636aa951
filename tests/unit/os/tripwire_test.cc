// What Linux's acknowledgements prove.
#include "runtime/io/tripwire.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

const std::string kWireKey(kTripwireKeyBytes, 'k');

// A tripwire within this process, which its thread does nothing for until hold() is called.
struct LaidWire {
  explicit LaidWire(Env& env) : env(env), listener(env.listen("127.0.0.1:0")) {}

  Task<> accept_streams() {
    for (;; ++streams) co_await listener->accept();
  }
  // False if the test is skipped instead.
  Task<bool> lay(std::string key = kWireKey) {
    tasks.spawn(accept_streams());
    wire = co_await TripwireEnv::of(env).lay_tripwire(listener->address());
    auto made = co_await attempt(anchorage->anchor(wire->name(), kWireKey));
    if (!made && std::string_view(made.error().what()).contains("cannot sign")) {
      [] { GTEST_SKIP() << "this kernel has no TCP signatures"; }();
      co_return false;
    }
    anchor = unwrap(std::move(made));
    if (!key.empty()) wire->sign(key);
    co_return true;
  }
  Task<> reach(uint64_t place) const {
    while (wire->acknowledged() < place) co_await wire->wait();
  }
  Task<bool> is_acknowledged(Duration within = 60s) const {
    co_return !co_await error_of(with_timeout(env, within, reach(wire->pull())));
  }
  // As a child of the process would have.
  Descriptor copy_of_anchor() const {
    for (int fd = 0;; ++fd) {
      const Endpoint far = Endpoint::far_end(fd);
      if (far.is_tcp() && far.host() + ":" + far.port() == wire->name()) return Descriptor(dup(fd));
    }
  }

  Env& env;
  uint64_t owner = env.random();
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Anchorage> anchorage = TripwireEnv::of(env).anchorage(*listener, owner);
  std::unique_ptr<Tripwire> wire;
  std::unique_ptr<Anchor> anchor;
  int streams = 0;
  TaskGroup tasks{env};
};

LOOP_TEST(Tripwire, IsAcknowledgedWithoutItsAnchorsThread) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(co_await laid.is_acknowledged());
  EXPECT_GE(laid.anchor->received(), laid.wire->acknowledged());
  EXPECT_EQ(laid.streams, 0);
}

LOOP_TEST(Tripwire, NeverFillsWhileItIsHeld) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  laid.tasks.spawn(laid.anchor->hold());
  while (laid.wire->acknowledged() < 2 * kMiB) {
    CHECK(co_await laid.is_acknowledged());
    co_await env.sleep(0ns);
  }
}

LOOP_TEST(Tripwire, IsCutThoughAnotherHasItsAnchorOpen) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  EXPECT_TRUE(co_await laid.is_acknowledged());
  const Descriptor inherited = laid.copy_of_anchor();
  EXPECT_TRUE(co_await TripwireEnv::of(env).has_anchors(laid.owner));
  EXPECT_FALSE(co_await TripwireEnv::of(env).has_anchors(~laid.owner));
  laid.anchor.reset();
  EXPECT_FALSE(co_await laid.is_acknowledged());
  EXPECT_FALSE(co_await TripwireEnv::of(env).has_anchors(laid.owner));
}

LOOP_TEST(Tripwire, KeepsItsPortFromTheNextListener) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  const std::string address = laid.listener->address();
  laid.tasks.cancel();
  laid.listener.reset();
  EXPECT_EQ(error_of_call([&] { env.listen(address); }), Code::kBusy);
  laid.anchor.reset();
  EXPECT_EQ(error_of_call([&] { env.listen(address); }), std::nullopt);
}

LOOP_TEST(Tripwire, BringsNothingThatIsNotSignedWithItsKey) {
  for (const std::string& key : {std::string(), std::string(kTripwireKeyBytes, 'x')}) {
    LaidWire laid(env);
    if (!co_await laid.lay(key)) co_return;
    EXPECT_FALSE(co_await laid.is_acknowledged(50ms));
    EXPECT_EQ(laid.anchor->received(), 0U);
  }
}

// A far end without the key stands for a proxy that keeps both addresses.
LOOP_TEST(Tripwire, IsNotAcknowledgedByAnEndThatLacksItsKey) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  const std::unique_ptr<Listener> proxy = env.listen("127.0.0.1:0");
  laid.wire = co_await TripwireEnv::of(env).lay_tripwire(proxy->address());
  const std::unique_ptr<Stream> taken = co_await proxy->accept();
  laid.wire->sign(kWireKey);
  EXPECT_FALSE(co_await laid.is_acknowledged(50ms));
}

LOOP_TEST(Tripwire, LeavesOtherConnectionsToTheListener) {
  LaidWire laid(env);
  if (!co_await laid.lay()) co_return;
  const std::unique_ptr<Stream> other = co_await env.connect(laid.listener->address());
  while (laid.streams == 0) co_await env.sleep(1ms);
  EXPECT_EQ(co_await error_of(laid.anchorage->anchor("192.0.2.1:1", kWireKey)), Code::kUnavailable);
}

}  // namespace
}  // namespace millpond::os
