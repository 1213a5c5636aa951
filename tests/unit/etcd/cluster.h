// Real etcd processes on free loopback ports.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <map>
#include <numeric>

#include "manager/etcd/certificates.h"
#include "manager/etcd/member.h"
#include "manager/etcd/store.h"
#include "runtime/io/task_group.h"
#include "runtime/tls/handshake.h"
#include "unit/os/fixture.h"

namespace millpond::etcd {

class TestCluster {
 public:
  // With `kin`, it has the same authority as that one.
  TestCluster(Env& env, size_t size, const TestCluster* kin = nullptr)
      : env_(env), pids_(size), has_run_(size) {
    if (kin == nullptr) {
      create_authority(directory_.path());
    } else {
      for (const char* file : {"ca.crt", "ca.key"})
        std::filesystem::copy(kin->directory_ / file, directory_ / file);
    }
    // A member's ports are free while it is down, so each test process has an address to itself.
    const pid_t pid = getpid();
    const std::string ip =
        fmt::format("127.{}.{}.{}", 1 + (pid >> 16), (pid >> 8) & 255, pid & 255);
    issue_certificate(directory_.path(), "other", {ip, "127.0.0.1"});
    issue_certificate(directory_.path(), "client");
    std::vector<std::unique_ptr<Listener>> taken;
    const auto free_address = [&] { return taken.emplace_back(env.listen(ip + ":0"))->address(); };
    for (size_t i = 0; i < size; ++i) {
      members_.push_back({fmt::format("etcd{}", i), free_address(), free_address()});
      issue_certificate(directory_.path(), members_[i].name, {ip, "127.0.0.1", "localhost"});
    }
  }
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster() {
    for (size_t i = 0; i < pids_.size(); ++i) kill(i);
  }

  Options options() const {
    Options options{.credentials = credentials_in(directory_.path(), "client")};
    for (const MemberAddress& member : members_) options.endpoints.push_back(member.client);
    return options;
  }

  // A member's, with another name in them.
  Credentials other_credentials() const { return credentials_in(directory_.path(), "other"); }

  MemberOptions member(size_t i) const {
    return {.name = members_[i].name,
            .directory = directory_ / members_[i].name,
            .members = members_,
            .credentials = credentials_in(directory_.path(), members_[i].name),
            .token = "test",
            .founding = !has_run_[i]};
  }

  Task<> launch(size_t i) { return launch_as(i, member(i)); }

  Task<> launch_as(size_t i, MemberOptions options) {
    const Start start = co_await prepare_member(network_, options);
    arguments_[i] = start.arguments;
    if (!start.following.empty()) {
      spawn(i, start.following);
      co_await await(i);
      kill(i);
    }
    spawn(i);
  }

  // As it was last launched, with no roll call.
  void spawn(size_t i, std::vector<std::string> more = {}) {
    std::vector<std::string> arguments = arguments_[i];
    arguments.insert(arguments.end(), more.begin(), more.end());
    arguments.insert(arguments.begin(), "etcd");
    std::vector<char*> pointers;
    pointers.reserve(arguments.size() + 1);
    for (std::string& argument : arguments) pointers.push_back(argument.data());
    pointers.push_back(nullptr);
    const std::string log = directory_ / (members_[i].name + ".log");
    has_run_[i] = true;
    std::array<int, 2> ends{};
    CHECK(pipe2(ends.data(), O_CLOEXEC) == 0);
    pids_[i] = fork();
    CHECK(pids_[i] >= 0);
    if (pids_[i] > 0) return await_exec(ends);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(::open(log.c_str(), O_CREAT | O_WRONLY | O_APPEND, 0600), STDERR_FILENO);
    execvp(pointers[0], pointers.data());
    _exit(127);
  }

  // As after a power cut: each waits to hear from the others.
  Task<> restart(std::vector<size_t> some) {
    std::vector<Task<>> starts;
    starts.reserve(some.size());
    for (const size_t i : some) starts.push_back(launch_and_await(i));
    co_await with_timeout(env_, 60s, run_all(env_, std::move(starts)));
  }

  rpc::Network& network() { return network_; }

  Task<> await(size_t i) { return with_timeout(env_, 60s, await_member(env_, member(i))); }

  Task<> start_all() {
    std::vector<size_t> all(pids_.size());
    std::iota(all.begin(), all.end(), 0);
    return restart(std::move(all));
  }

  // The machine loses its data, and all that says that it ever had any.
  void reinstall(size_t i) {
    kill(i);
    std::filesystem::remove_all(member(i).directory);
    has_run_[i] = false;
  }

  bool is_running(size_t i) const { return pids_[i] != 0; }
  pid_t pid(size_t i) const { return pids_[i]; }
  void signal(size_t i, int number) const {
    ::kill(pids_[i], number);
    // Its other threads go on answering until one of them has taken the signal.
    siginfo_t ignored{};
    if (number == SIGSTOP) waitid(P_PID, pids_[i], &ignored, WSTOPPED | WEXITED | WNOWAIT);
  }

  void kill(size_t i) {
    if (pids_[i] == 0) return;
    signal(i, SIGKILL);
    waitpid(std::exchange(pids_[i], 0), nullptr, 0);
  }

 private:
  // Until then the child holds the other members' roll calls open, on ports that they will need.
  static void await_exec(std::array<int, 2> ends) {
    ::close(ends[1]);
    char nothing = 0;
    while (::read(ends[0], &nothing, 1) < 0 && errno == EINTR) {
    }
    ::close(ends[0]);
  }

  Task<> launch_and_await(size_t i) {
    co_await launch(i);
    co_await await(i);
  }

  Env& env_;
  tls::Handshake handshake_{tls::Key::generate()};
  rpc::Network network_{env_, handshake_};
  os::ScratchDirectory directory_;
  std::vector<MemberAddress> members_;
  std::vector<pid_t> pids_;
  std::vector<bool> has_run_;
  std::map<size_t, std::vector<std::string>> arguments_;
};

inline pb::CommitRequest change(const std::string& key, int64_t revision,
                                const std::string& value) {
  pb::CommitRequest request;
  request.add_compares()->set_key(key);
  request.mutable_compares(0)->set_revision(revision);
  request.add_puts()->set_key(key);
  request.mutable_puts(0)->set_value(value);
  return request;
}

inline pb::ReadRequest lookup(const std::string& key, int64_t revision = 0) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(key);
  request.set_revision(revision);
  return request;
}

inline std::string value_in(const pb::ReadReply& reply) {
  return reply.results(0).entries().empty() ? "absent" : reply.results(0).entries(0).value();
}

// Keeps asking while members come and go.
inline Task<pb::ReadReply> read_patiently(Env& env, meta::Store& store, std::string key) {
  const Time deadline = env.now() + 60s;
  pb::ReadRequest request = lookup(key);
  request.set_urgent(true);
  while (true) {
    Result<pb::ReadReply> reply = co_await attempt(store.read(request));
    if (reply || env.now() > deadline) co_return unwrap(std::move(reply));
    co_await env.sleep(50ms);
  }
}

}  // namespace millpond::etcd
