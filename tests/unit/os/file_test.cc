#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/os/loop.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

using Durability = File::Durability;

uint64_t bytes_on_disk(const std::string& path) {
  struct stat status{};
  CHECK(stat(path.c_str(), &status) == 0);
  return status.st_blocks * kSectorBytes;
}

LOOP_TEST(Files, KeepWhatWasWritten) {
  const ScratchDirectory directory;
  const std::string path = directory / "file";
  auto file = co_await env.open(path, kGiB);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
  EXPECT_LT(bytes_on_disk(path), kMiB);

  const Bytes bytes = noise(12 * kMiB, 1);
  std::vector<Task<>> writes;
  writes.reserve(401);
  for (size_t i = 0; i < 400; ++i) {
    writes.push_back(file->write(i * kBlockBytes, bytes.slice(i * kBlockBytes, kBlockBytes),
                                 i % 8 == 0 ? Durability::kOnReturn : Durability::kAtNextSync));
  }
  writes.push_back(
      file->write(400 * kBlockBytes, bytes.slice(400 * kBlockBytes), Durability::kOnReturn));
  co_await run_all(env, std::move(writes));
  co_await file->sync();

  file.reset();
  file = co_await env.open(path, kMiB);
  EXPECT_EQ(file->size(), kGiB);
  EXPECT_TRUE(co_await file->read(0, bytes.size()) == bytes);
  EXPECT_TRUE(co_await file->read(kGiB - kMiB, kMiB) == Bytes::zeros(kMiB));
  co_await file->discard(0, bytes.size());
  EXPECT_LT(bytes_on_disk(path), kMiB);
}

LOOP_TEST(Files, ShowASecondHandleWhatTheFirstWrote) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  const auto second = co_await env.open_to_read(directory / "file");
  const Bytes bytes = noise(2 * kBlockBytes, 1);
  co_await file->write(kBlockBytes, bytes, Durability::kAtNextSync);
  const Bytes buffer = Bytes::allocate_aligned(bytes.size());
  co_await second->read_into(kBlockBytes, buffer);
  EXPECT_TRUE(buffer == bytes);
  EXPECT_FALSE(co_await attempt(second->write(0, bytes, Durability::kAtNextSync)));
  EXPECT_FALSE(co_await attempt(env.open_to_read(directory / "missing")));
}

// io_uring's pages allow it to refuse submissions until overflowed completions have been taken.
LOOP_TEST(Files, TakeMoreRequestsInATurnThanTheRingHolds) {
  constexpr size_t kReads = 5000;
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  std::vector<Task<Bytes>> reads;
  reads.reserve(kReads);
  for (size_t i = 0; i < kReads; ++i) reads.push_back(file->read(0, kBlockBytes));
  const std::vector<Bytes> blocks = co_await gather(env, std::move(reads));
  EXPECT_EQ(std::ranges::count(blocks, Bytes::zeros(kBlockBytes)), kReads);
}

Task<> count_turns(Env& env, int& turns) {
  for (;; ++turns) co_await env.sleep(0ns);
}

// A short transfer wakes no thread, and a long run of them does not keep the loop from its sockets.
LOOP_TEST(Files, InMemoryAreCopiedByTheLoopALittleAtATime) {
  const ScratchDirectory directory("/dev/shm");
  const auto file = co_await env.open(directory / "file", kMiB);
  int turns = 0;
  TaskGroup counting(env);
  counting.spawn(count_turns(env, turns));
  co_await env.yield();
  const Bytes bytes = noise(kBlockBytes, 1);
  co_await file->write(0, bytes, Durability::kOnReturn);
  EXPECT_TRUE(co_await file->read(0, kBlockBytes) == bytes);
  EXPECT_EQ(turns == 0, Loop::of(env).backend() == Backend::kIoUring);
  for (int i = 0; i < 1000; ++i) co_await file->read(0, kBlockBytes);
  EXPECT_GE(turns, 3);
}

bool is_cached(const Descriptor& fd) {
  void* page = mmap(nullptr, kBlockBytes, PROT_READ, MAP_SHARED, fd.get(), 0);
  uint8_t state = 0;
  CHECK(mincore(page, kBlockBytes, &state) == 0 && munmap(page, kBlockBytes) == 0);
  return (state & 1) != 0;
}

TEST(Files, AreNotReadFromWhatAnEarlierProcessLeftInMemory) {
  const ScratchDirectory directory;
  const std::string path = directory / "file";
  write_private_file(path, std::string(kBlockBytes, 'x'));
  const Descriptor fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct statfs system{};
  ASSERT_EQ(fstatfs(fd.get(), &system), 0);
  if (system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the file is nowhere but in memory";
  ASSERT_TRUE(is_cached(fd));
  const auto open_it = [](Env& env, std::string name) -> Task<> { co_await env.open(name, 0); };
  run([&](Env& env) { return open_it(env, path); });
  EXPECT_FALSE(is_cached(fd));
}

LOOP_TEST(Files, HaveOneUser) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  EXPECT_EQ(co_await error_of(env.open(directory / "file", kMiB)), Code::kBusy);
}

LOOP_TEST(Files, RefuseWhatLiesOutside) {
  const ScratchDirectory directory;
  const auto file = co_await env.open(directory / "file", kMiB);
  EXPECT_EQ(co_await error_of(file->read(kMiB, kBlockBytes)), Code::kIo);
  EXPECT_EQ(co_await error_of(file->write(kBlockBytes, Bytes::zeros(kMiB), Durability::kOnReturn)),
            Code::kIo);
  std::filesystem::resize_file(directory / "file", kBlockBytes);
  EXPECT_EQ(co_await error_of(file->read(0, kMiB)), Code::kIo);
  EXPECT_EQ(co_await error_of(env.open(directory.path(), kMiB)), Code::kInvalid);
  EXPECT_EQ(co_await error_of(env.open(directory / "no/file", kMiB)), Code::kNotFound);
}

LOOP_TEST(Files, AreNotReopenedUnderACancelledWrite) {
  const ScratchDirectory directory;
  const Bytes bytes = noise(16 * kMiB, 2);
  auto file = co_await env.open(directory / "file", bytes.size());
  co_await attempt(with_timeout(env, 500us, file->write(0, bytes, Durability::kOnReturn)));
  file.reset();
  file = co_await env.open(directory / "file", bytes.size());
  const Bytes found = co_await file->read(0, bytes.size());
  EXPECT_TRUE(found == bytes || found == Bytes::zeros(bytes.size()));
}

TEST(PrivateFiles, AreNeitherReplacedNorReadWhenOthersCanRead) {
  const ScratchDirectory directory;
  const std::string path = directory / "key";
  EXPECT_EQ(error_of_call([&] { read_private_file(path); }), Code::kNotFound);
  write_private_file(path, "secret");
  EXPECT_EQ(error_of_call([&] { write_private_file(path, "other"); }), Code::kExists);
  EXPECT_EQ(read_private_file(path), "secret");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.path()), {}), 1);
  chmod(path.c_str(), 0640);
  EXPECT_EQ(error_of_call([&] { read_private_file(path); }), Code::kDenied);
}

}  // namespace
}  // namespace millpond::os
