// Clients that ask a host for the list of its exports.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using Listing = Site;

Task<size_t> count_exports(sim::Stage& stage) {
  const auto stream = co_await stage.env.connect(sim::Cluster::socket_of("host0"));
  co_await stream->read(sizeof(nbd::Greeting));
  stream->write(Bytes::copy(bytes_of(nbd::Big32(nbd::kFixedNewstyle))));
  stream->write(Bytes::copy(bytes_of(nbd::OptionHeader{.option = nbd::kOptList})));
  for (size_t count = 0;; ++count) {
    const auto reply = load<nbd::OptionReply>(co_await stream->read(sizeof(nbd::OptionReply)));
    if (reply.type != nbd::kRepServer) co_return count;
    co_await stream->read(reply.length);
  }
}

TEST_P(Listing, ClientsThatAskAtOnceShareAListAndLaterOnesGetANewOne) {
  cluster.store().latency = {100ms, 100ms};
  const ProbeCount lists("host.exports_listed");
  std::vector<Task<size_t>> clients;
  clients.reserve(32);
  for (int i = 0; i < 32; ++i) clients.push_back(count_exports(stage));
  EXPECT_EQ(world.run(stage.process, gather(stage.env, std::move(clients))),
            std::vector<size_t>(32, 1));
  EXPECT_LE(lists(), 2U);
  create("later");
  EXPECT_EQ(world.run(stage.process, count_exports(stage)), 2U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Listing, kSeeds);

}  // namespace
}  // namespace millpond::host
