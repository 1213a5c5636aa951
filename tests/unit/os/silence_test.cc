#include "runtime/os/silence.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "runtime/os/socket.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

constexpr Duration kShortSilence = 300ms;

// Its kernel drops whatever arrives, and so answers nothing. False if the test is skipped instead.
[[nodiscard]] bool vanish(const Stream& stream) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{.len = 1, .filter = &drop};
  const int fd = Socket::fd_of(stream);
  if (setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0) return true;
  CHECK(errno == EPERM || errno == EACCES);
  [] { GTEST_SKIP() << "this kernel lets only root filter a TCP socket"; }();
  return false;
}

tcp_info info_of(const Stream& stream) {
  tcp_info info{};
  socklen_t size = sizeof info;
  CHECK(getsockopt(Socket::fd_of(stream), IPPROTO_TCP, TCP_INFO, &info, &size) == 0);
  return info;
}

Task<bool> falls_silent(Env& env, const Stream& stream, Duration within) {
  co_return !co_await error_of(
      with_timeout(env, within, until_silent(env, Socket::fd_of(stream), kShortSilence)));
}

Task<> until_resent(Env& env, const Stream& stream, int times) {
  while (info_of(stream).tcpi_retransmits < times) co_await env.sleep(10ms);
}

// Once an answer has closed the window, the kernel counts no more resendings.
Task<> until_resent_or_answered(Env& env, const Stream& stream, int resent) {
  for (tcp_info info = info_of(stream);
       info.tcpi_retransmits == resent && info.tcpi_last_ack_recv > info.tcpi_last_data_sent;
       info = info_of(stream)) {
    co_await env.sleep(10ms);
  }
}

LOOP_TEST(Silence, IsNoticedWithDataInFlight) {
  const auto [client, server] = co_await connect_pair(env);
  if (!vanish(*client)) co_return;
  server->write(Bytes::zeros(1));
  EXPECT_TRUE(co_await falls_silent(env, *server, 60s));
}

// As when a connection has moved to another thread.
LOOP_TEST(Silence, CountsFromBeforeItWasWatchedFor) {
  const auto [client, server] = co_await connect_pair(env);
  if (!vanish(*client)) co_return;
  server->write(Bytes::zeros(1));
  EXPECT_TRUE(co_await falls_silent(env, *server, 60s));
  EXPECT_TRUE(co_await falls_silent(env, *server, kShortSilence / 2));
}

LOOP_TEST(Silence, IsNotThatOfAPeerWhichOnlyStopsReading) {
  const auto [client, server] = co_await connect_pair(env);
  const Bytes bytes = noise(64 * kMiB, 1);
  server->write(bytes);
  EXPECT_FALSE(co_await falls_silent(env, *server, 4s));
  EXPECT_GT(server->backlog(), 0);
  EXPECT_TRUE(co_await client->read(bytes.size()) == bytes);
}

// The server resends in vain, and is then answered by a peer that has no room for the data.
LOOP_TEST(Silence, IsNotThatOfAPeerWhichWasAwayAndIsNowFull) {
  const auto [client, server] = co_await connect_pair(env);
  // Left to size its own buffer, the kernel may close the window, and nothing would be resent.
  set_option(Socket::fd_of(*client), SOL_SOCKET, SO_RCVBUF, kMiB);
  // More than a stream reads ahead, so that the kernel holds the rest.
  server->write(Bytes::zeros(256 * kKiB));
  co_await env.sleep(200ms);
  server->write(Bytes::zeros(16 * kKiB));
  co_await env.sleep(200ms);
  if (!vanish(*client)) co_return;
  server->write(Bytes::zeros(8 * kKiB));
  co_await with_timeout(env, 60s, until_resent(env, *server, 3));
  const int resent = info_of(*server).tcpi_retransmits;
  set_option(Socket::fd_of(*client), SOL_SOCKET, SO_RCVBUF, 0);
  set_option(Socket::fd_of(*client), SOL_SOCKET, SO_DETACH_FILTER, 0);
  co_await with_timeout(env, 60s, until_resent_or_answered(env, *server, resent));
  const bool silent = co_await falls_silent(env, *server, 1500ms);
  // Older kernels drop such data without an answer. A busy one may take a moment to give it.
  const tcp_info info = info_of(*server);
  const bool answered = info.tcpi_last_ack_recv < info.tcpi_last_data_sent + 1000;
  EXPECT_EQ(silent, !answered);
}

}  // namespace
}  // namespace millpond::os
