#include "runtime/tls/credential.h"

#include "runtime/tls/handshake.h"
#include "unit/os/fixture.h"

namespace millpond::tls {
namespace {

Keyring host_keys(const std::vector<Key>& cluster, const std::string& name) {
  return {.credential = Credential::parse(Credential::issue(cluster, {name, 7}).text())};
}

// Whom the client finds, and whom the server does.
Task<std::string> meet(Env& env, Keyring client, Keyring server) {
  const Handshake calling(client);
  const Handshake serving(server);
  os::StreamPair wires = co_await os::connect_pair(env);
  std::vector<Task<Result<rpc::Proved>>> ends;
  ends.push_back(attempt(calling.as_client(std::move(wires.client))));
  ends.push_back(attempt(serving.as_server(std::move(wires.server))));
  std::string found;
  for (const auto& end : co_await gather(env, std::move(ends))) {
    found += found.empty() ? "" : " ";
    found += !end                  ? "nobody"
             : end->peer.is_host() ? fmt::format("{}#{}", end->peer.host, end->peer.serial)
                                   : "member";
  }
  co_return found;
}

LOOP_TEST(HostCredentials, TellEachEndWhoTheOtherIs) {
  const Keyring member{.cluster = {Key::generate()}};
  const Keyring a = host_keys(member.cluster, "a");
  const std::string longest(100, 'b');
  EXPECT_EQ(co_await meet(env, a, member), "member a#7");
  EXPECT_EQ(co_await meet(env, member, a), "a#7 member");
  EXPECT_EQ(co_await meet(env, a, host_keys(member.cluster, longest)), longest + "#7 a#7");
  // As libvirt's hook finds its own host.
  EXPECT_EQ(co_await meet(env, a, a), "member member");
}

LOOP_TEST(HostCredentials, OpenNoOtherCluster) {
  const Keyring member{.cluster = {Key::generate()}};
  const Keyring own = host_keys(member.cluster, "a");
  Keyring foreign = host_keys({Key::generate()}, "a");
  // It believes this cluster, so only the other end's check is left.
  foreign.credential.parts[0].authority = own.credential.parts[0].authority;
  for (const Keyring& other : {member, own}) {
    EXPECT_EQ(co_await meet(env, foreign, other), "nobody nobody");
    EXPECT_EQ(co_await meet(env, other, foreign), "nobody nobody");
  }
}

LOOP_TEST(HostCredentials, ProveNoOtherNameOrSerial) {
  const Keyring member{.cluster = {Key::generate()}};
  const Keyring b = host_keys(member.cluster, "b");
  for (const rpc::Identity& claimed : {rpc::Identity{"b", 7}, rpc::Identity{"a", 8}}) {
    Keyring a = host_keys(member.cluster, "a");
    a.credential.holder = claimed;
    EXPECT_EQ(co_await meet(env, a, member), "nobody nobody");
    EXPECT_EQ(co_await meet(env, member, a), "a#7 member");
    EXPECT_FALSE((co_await meet(env, a, b)).ends_with("member"));
    EXPECT_THROW(Credential::parse(a.credential.text()), Error);
  }
}

LOOP_TEST(HostCredentials, WorkBetweenNeighbouringStepsOfAChangeOfKey) {
  const Key old = Key::generate();
  const Key fresh = Key::generate();
  const std::vector<std::vector<Key>> steps{{old}, {old, fresh}, {fresh, old}, {fresh}};
  for (const auto& [from, to] :
       {std::pair(0, 1), {1, 0}, {1, 2}, {2, 1}, {2, 3}, {3, 2}, {0, 3}, {3, 0}}) {
    for (const Keyring& client : {Keyring{steps[from]}, host_keys(steps[from], "a")}) {
      for (const Keyring& server : {Keyring{steps[to]}, host_keys(steps[to], "b")}) {
        EXPECT_EQ((co_await meet(env, client, server)).contains("nobody"), std::abs(from - to) > 1)
            << from << " to " << to;
      }
    }
    const rpc::Signature signature = Handshake(Keyring{steps[from]}).sign("right", {});
    EXPECT_EQ(Handshake(Keyring{steps[to]}).is_signed("right", signature),
              std::abs(from - to) == 1);
    EXPECT_FALSE(Handshake(Keyring{steps[to]}).is_signed("other", signature));
  }
}

LOOP_TEST(HostCredentials, GetGrantsThatOutlastTheOldKeyFromAManagerThatStillUsesIt) {
  const Key old = Key::generate();
  const Key fresh = Key::generate();
  const Handshake manager(Keyring{{old, fresh}});
  const Handshake host(host_keys({fresh, old}, "a"));
  for (const bool host_calls : {true, false}) {
    os::StreamPair wires = co_await os::connect_pair(env);
    std::vector<Task<rpc::Proved>> ends;
    ends.push_back((host_calls ? host : manager).as_client(std::move(wires.client)));
    ends.push_back((host_calls ? manager : host).as_server(std::move(wires.server)));
    const std::vector<rpc::Proved> proved = co_await gather(env, std::move(ends));
    const rpc::Signature grant = manager.sign("right", proved[host_calls ? 1 : 0].peer);
    EXPECT_TRUE(Handshake(Keyring{{fresh}}).is_signed("right", grant)) << host_calls;
  }
}

}  // namespace
}  // namespace millpond::tls
