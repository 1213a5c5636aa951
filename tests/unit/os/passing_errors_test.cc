// Errors that say nothing of a file or a connection. They are planted in the calls to the C
// library, and for transfers in those of the epoll driver, whose results take the same path as
// io_uring's.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <grp.h>
#include <netdb.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <atomic>
#include <future>
#include <semaphore>

#include "runtime/os/endpoint.h"
#include "unit/os/fixture.h"

namespace {

std::atomic<int> planted_for_reads = 0;
std::atomic<int> planted_for_writes = 0;
std::atomic<int> planted_for_watches = 0;
std::atomic<int> planted_for_locks = 0;
std::atomic<int> planted_for_names = 0;

constexpr off_t kHungOffset = 777 * millpond::kBlockBytes;
std::atomic<bool> drive_hangs = false;  // in reads from there
std::atomic<int> reads_by_threads = 0;

constexpr std::string_view kUnanswered = "unanswered.invalid";
std::counting_semaphore<> name_server_returns(0);
constexpr std::string_view kAnsweredLate = "late.invalid";
std::counting_semaphore<> late_answers(0);
constexpr std::string_view kTwoAddresses = "two.invalid";
std::atomic<int> silent_port = 0;  // of the first of those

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
decltype(epoll_ctl) __real_epoll_ctl;
decltype(getaddrinfo) __real_getaddrinfo;
decltype(getgrnam_r) __real_getgrnam_r;
int __real_flock(int fd, int operation);

ssize_t __wrap_preadv(int fd, const iovec* vectors, int count, off_t offset) {
  ++reads_by_threads;
  if (offset == kHungOffset) drive_hangs.wait(true);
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
int __wrap_epoll_ctl(int epoll, int operation, int fd, epoll_event* event) {
  return fails(planted_for_watches) ? -1 : __real_epoll_ctl(epoll, operation, fd, event);
}
int __wrap_flock(int fd, int operation) {
  return fails(planted_for_locks) ? -1 : __real_flock(fd, operation);
}
int __wrap_getgrnam_r(const char* name, group* entry, char* scratch, size_t size, group** found) {
  return fails(planted_for_names) ? errno : __real_getgrnam_r(name, entry, scratch, size, found);
}
int __wrap_getaddrinfo(const char* name, const char* port, const addrinfo* hints,
                       addrinfo** found) {
  if (name == kAnsweredLate && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    late_answers.acquire();
    name = "127.0.0.1";
  }
  if (name == kTwoAddresses && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    const int error =
        __real_getaddrinfo("127.0.0.1", std::to_string(silent_port).c_str(), hints, found);
    return error != 0 ? error : __real_getaddrinfo("127.0.0.1", port, hints, &(*found)->ai_next);
  }
  if (name != kUnanswered || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return __real_getaddrinfo(name, port, hints, found);
  }
  if (fails(planted_for_names)) return EAI_SYSTEM;
  name_server_returns.acquire();
  return EAI_AGAIN;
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

void end_the_hang() {
  drive_hangs = false;
  drive_hangs.notify_all();
}

Task<> read_one_block(File& file, uint64_t offset) { co_await file.read(offset, kBlockBytes); }

// Their callers give up, as those of a node's reads do.
Task<> leave_hung_reads(Env& env) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "hung", 4 * kMiB);
  drive_hangs = true;
  const int before = reads_by_threads;
  for (int round = 0; round < 10 || reads_by_threads == before; ++round) {
    TaskGroup reads(env);
    for (int i = 0; i < 100; ++i) reads.spawn(read_one_block(*file, kHungOffset));
    co_await env.sleep(10ms);
  }
  EXPECT_LT(reads_by_threads - before, 100);
}

Task<> use_a_file_beside_a_hung_one(Env& env) {
  const absl::Cleanup end = end_the_hang;
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "sound", kMiB);
  co_await leave_hung_reads(env);
  EXPECT_EQ(co_await error_of(with_timeout(env, 60s, read_one_block(*file, 0))), std::nullopt);
}

TEST(HungFiles, HoldUpNoOther) { run(use_a_file_beside_a_hung_one, Backend::kEpoll); }

TEST(HungFiles, HoldUpNoExit) {
  auto program = std::async(std::launch::async, [] { run(leave_hung_reads, Backend::kEpoll); });
  EXPECT_EQ(program.wait_for(60s), std::future_status::ready);
  end_the_hang();
}

// The loop would sleep in the kernel until the queue had room.
LOOP_TEST(HungFiles, WhatADevicesQueueCannotHoldIsLeftToThreads) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  const int before = reads_by_threads;
  TaskGroup reads(env);
  for (int i = 0; i < 4096; ++i) reads.spawn(read_one_block(*file, 0));
  co_await reads.join();
  EXPECT_GT(reads_by_threads, before);
}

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

Task<> accept_despite_errors(Env& env) {
  const auto listener = env.listen("127.0.0.1:0");
  const auto dropped = co_await env.connect(listener->address());
  const auto client = co_await env.connect(listener->address());
  client->write(Bytes::copy("x"));
  planted_for_watches = ENOSPC;
  const auto server = co_await listener->accept();
  EXPECT_EQ((co_await server->read(1)).text(), "x");
}

TEST(PassingErrors, StopNoListener) { run(accept_despite_errors, Backend::kEpoll); }

LOOP_TEST(PassingErrors, AreNamed) {
  using testing::HasSubstr;
  using testing::ThrowsMessage;
  const ScratchDirectory directory;
  planted_for_locks = ENOLCK;
  EXPECT_THAT([&] { env.listen(directory / "socket"); },
              ThrowsMessage<Error>(HasSubstr("No locks available")));
  planted_for_names = EIO;
  EXPECT_THAT([&] { env.listen(directory / "socket", "root"); },
              ThrowsMessage<Error>(HasSubstr("Input/output error")));
  planted_for_names = EMFILE;
  const auto stream = co_await attempt(env.connect(fmt::format("{}:1", kUnanswered)));
  EXPECT_THAT(stream.error().what(), HasSubstr("Too many open files"));
}

Task<> look_up(Env& env) { co_await attempt(env.connect(fmt::format("{}:1", kUnanswered))); }

LOOP_TEST(LookUps, HoldUpNoFile) {
  constexpr int kLookUps = 100;
  const ScratchDirectory directory;
  TaskGroup look_ups(env);
  for (int i = 0; i < kLookUps; ++i) look_ups.spawn(look_up(env));
  co_await env.yield();
  EXPECT_EQ(co_await error_of(with_timeout(env, 60s, env.open(directory / "file", kMiB))),
            std::nullopt);
  name_server_returns.release(kLookUps);
  co_await look_ups.join();
}

LOOP_TEST(LookUps, AnAnswerThatCameTooLateServesTheNextConnection) {
  while (late_answers.try_acquire()) continue;
  const auto listener = env.listen("127.0.0.1:0");
  const std::string own = listener->address();
  const std::string address = std::string(kAnsweredLate) + own.substr(own.rfind(':'));
  EXPECT_FALSE(co_await attempt(with_timeout(env, 500ms, env.connect(address))));
  late_answers.release();
  bool connected = false;
  for (int tries = 0; tries < 20 && !connected; ++tries) {
    // This is the first look-up's only chance of the answer.
    co_await env.sleep(500ms);
    connected = (co_await attempt(with_timeout(env, 500ms, env.connect(address)))).has_value();
  }
  EXPECT_TRUE(connected);
  late_answers.release(20);
}

LOOP_TEST(LookUps, AnAddressThatNeverAnswersLeavesTimeForTheNext) {
  // A listener whose queue is full ignores whoever else calls.
  const Descriptor silent =
      Endpoint::resolve("127.0.0.1:0", Endpoint::Lookup::kNumbersOnly).front().bind("a port");
  EXPECT_EQ(::listen(silent.get(), 0), 0);
  silent_port = std::stoi(Endpoint::near_end(silent.get()).port());
  const auto filler = co_await env.connect(fmt::format("127.0.0.1:{}", silent_port.load()));

  const auto listener = env.listen("127.0.0.1:0");
  const std::string own = listener->address();
  const std::string address = std::string(kTwoAddresses) + own.substr(own.rfind(':'));
  const Time began = env.now();
  EXPECT_TRUE(co_await attempt(with_timeout(env, 30s, env.connect(address))));
  EXPECT_GE(env.now() - began, 500ms) << "the first address has answered";
}

Task<> give_up_a_look_up(Env& env) {
  co_await attempt(with_timeout(env, 500ms, env.connect(fmt::format("{}:2", kUnanswered))));
}

TEST(LookUps, HoldUpNoExit) {
  while (name_server_returns.try_acquire()) continue;
  std::future<void> program = std::async(std::launch::async, [] { run(give_up_a_look_up); });
  EXPECT_EQ(program.wait_for(60s), std::future_status::ready);
  name_server_returns.release();
}

// No thread can have a stack of this size.
LOOP_TEST(Offloading, GoesOnWhenNoThreadCanStart) {
  pthread_attr_t usual;
  pthread_attr_t unrecoverable;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&unrecoverable);
  pthread_attr_setstacksize(&unrecoverable, size_t{1} << 60);
  pthread_setattr_default_np(&unrecoverable);
  const absl::Cleanup restore = [&] { pthread_setattr_default_np(&usual); };
  bool ran = false;
  co_await env.offload([&] { ran = true; });
  EXPECT_TRUE(ran);
}

}  // namespace
}  // namespace millpond::os
