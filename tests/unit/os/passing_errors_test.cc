// Errors that say nothing of a file or a connection. They are planted in the system calls of the
// epoll driver, whose results take the same path as io_uring's.
#include <sys/socket.h>
#include <sys/uio.h>

#include <atomic>

#include "unit/os/fixture.h"

namespace {

std::atomic<int> planted_for_reads = 0;
std::atomic<int> planted_for_writes = 0;

bool fails(std::atomic<int>& planted) {
  const int number = planted.exchange(0);
  if (number != 0) errno = number;
  return number != 0;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" {

decltype(preadv) __real_preadv;
decltype(pwritev2) __real_pwritev2;
decltype(recv) __real_recv;
decltype(sendmsg) __real_sendmsg;

ssize_t __wrap_preadv(int fd, const iovec* vectors, int count, off_t offset) {
  return fails(planted_for_reads) ? -1 : __real_preadv(fd, vectors, count, offset);
}
ssize_t __wrap_pwritev2(int fd, const iovec* vectors, int count, off_t offset, int flags) {
  return fails(planted_for_writes) ? -1 : __real_pwritev2(fd, vectors, count, offset, flags);
}
ssize_t __wrap_recv(int fd, void* to, size_t size, int flags) {
  return fails(planted_for_reads) ? -1 : __real_recv(fd, to, size, flags);
}
ssize_t __wrap_sendmsg(int fd, const msghdr* message, int flags) {
  return fails(planted_for_writes) ? -1 : __real_sendmsg(fd, message, flags);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace millpond::os {
namespace {

Task<> transfer_despite_errors(Env& env) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  for (const int number : {EINTR, EAGAIN}) {
    planted_for_reads = planted_for_writes = number;
    const Bytes bytes = noise(kBlockBytes, number);
    co_await file->write(0, bytes, File::Durability::kOnReturn);
    EXPECT_TRUE(co_await file->read(0, bytes.size()) == bytes);
    EXPECT_EQ(planted_for_reads + planted_for_writes, 0);
  }
  planted_for_reads = EIO;
  EXPECT_EQ(co_await error_of(file->read(0, kBlockBytes)), Code::kIo);
}

TEST(PassingErrors, FailNoTransferOfAFile) { run(transfer_despite_errors, Backend::kEpoll); }

Task<> talk_despite_errors(Env& env) {
  const auto [client, server] = co_await connect_pair(env);
  for (const int number : {EINTR, ENOBUFS, ENOMEM}) {
    planted_for_reads = planted_for_writes = number;
    client->write(Bytes::copy("x"));
    EXPECT_EQ(co_await error_of(with_timeout(env, 10s, server->read(1))), std::nullopt) << number;
    EXPECT_EQ(planted_for_reads.exchange(0) + planted_for_writes.exchange(0), 0);
  }
}

TEST(PassingErrors, NeitherEndNorStallAStream) { run(talk_despite_errors, Backend::kEpoll); }

}  // namespace
}  // namespace millpond::os
