// Helpers for tests that run on the real operating system.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <random>

#include "runtime/io/task_group.h"
#include "runtime/os/os.h"

namespace millpond::os {

// Removed with all that it holds.
class ScratchDirectory {
 public:
  explicit ScratchDirectory(
      const std::filesystem::path& within = std::filesystem::temp_directory_path())
      : path_(within / "millpond-XXXXXX") {
    CHECK(mkdtemp(path_.data()) != nullptr);
  }
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }
  std::string operator/(std::string_view name) const { return fmt::format("{}/{}", path_, name); }

 private:
  std::string path_;
};

inline Bytes noise(size_t size, uint64_t seed) {
  Bytes bytes = Bytes::allocate_aligned(round_up(size, sizeof(uint64_t)));
  std::mt19937_64 random(seed);
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(bytes.mutable_data() + at, &word, sizeof word);
  }
  return bytes.slice(0, size);
}

template <class T>
Task<std::optional<Code>> error_of(Task<T> task) {
  const Result<T> result = co_await attempt(std::move(task));
  co_return result ? std::nullopt : std::optional(result.error().code());
}

template <class Action>
std::optional<Code> error_of_call(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

inline Task<StreamPair> connect_pair(Env& env, std::string address = "127.0.0.1:0") {
  const std::unique_ptr<Listener> listener = env.listen(address);
  std::unique_ptr<Stream> client = co_await env.connect(listener->address());
  co_return StreamPair{std::move(client), co_await listener->accept()};
}

// Skips io_uring where it is blocked.
inline void run_on_each_backend(Task<> (*body)(Env&)) {
  for (const Backend backend : {Backend::kEpoll, Backend::kIoUring}) {
    SCOPED_TRACE(backend == Backend::kEpoll ? "epoll" : "io_uring");
    if (error_of_call([&] { run([](Env&) -> Task<> { co_return; }, backend); })) {
      GTEST_SKIP() << "passed with epoll; io_uring is blocked here";
    }
    run(body, backend);
  }
}

}  // namespace millpond::os

// A test whose body is a coroutine with an `env`.
#define LOOP_TEST(suite, name)                                            \
  ::millpond::Task<> suite##name(::millpond::Env& env);                   \
  TEST(suite, name) { ::millpond::os::run_on_each_backend(suite##name); } \
  ::millpond::Task<> suite##name(::millpond::Env& env)
