// `millpond etcd`: this process becomes etcd, and leaves one behind to promote it.
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <array>
#include <csignal>
#include <cstring>
#include <thread>
#include "manager/etcd/fresh_start.h"
#include "manager/etcd/shelf.h"
#include "manager/etcd/wal.h"
#include "protocol/admin/recovery.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/address.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/os/os.h"
#include "runtime/process/spawn.h"
#include "tools/cli/output.h"
#include "tools/cli/role_startup.h"
#include "tools/cli/roles.h"
#include "tools/config/etcd_room.h"
#include "tools/config/lasting.h"
#include "tools/config/learnt_members.h"
#include "tools/config/secrets.h"
#include "tools/setup/etcd_release.h"
#include "tools/setup/ownership.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenQuestions = 500ms;

Task<> readable(Env& env, int fd) { co_await os::wait_ready(env, fd, POLLIN); }

Task<> promote(Env& env, etcd::MemberOptions member) {
  co_await etcd::await_member(env, member);
  const fs::path mark = config::founded_mark(member.credentials);
  if (!fs::exists(mark)) os::write_private_file(mark, "");
}

bool has_manager_beside(const config::Config& config, const etcd::MemberOptions& member) {
  return std::ranges::any_of(config.manager_addresses, [&](const std::string& manager) {
    return host_of(manager) == host_of(member.self().client);
  });
}

Task<> report_lack_of_room(rpc::Network& network, std::vector<std::string> managers,
                           etcd::MemberOptions member) {
  pb::Pulse pulse;
  pulse.set_full_etcd_member(member.self().client);
  const auto full_members = config::full_members_beside(member.self().client, {member});
  for (;; co_await network.env().sleep(1s)) {
    if (full_members().empty()) continue;
    for (const std::string& manager : managers) {
      co_await attempt(network.peer(manager).call(cluster::kPulse, pulse, 500ms));
    }
  }
}

// etcd would go on in its open files, where its next start does not find them.
Task<> end_if_covered(Env& env, etcd::MemberOptions member, int process) {
  std::optional<std::pair<dev_t, ino_t>> first;
  // Twice, since a folder that is moved and linked is missing for a moment.
  for (int misses = 0; misses < 2; co_await env.sleep(250ms)) {
    struct stat now{};
    const bool has_data = stat((member.directory + "/member").c_str(), &now) == 0;
    if (!has_data && (!first || errno != ENOENT)) continue;
    if (!first) first = {now.st_dev, now.st_ino};
    misses = first == std::pair(now.st_dev, now.st_ino) ? 0 : misses + 1;
  }
  spdlog::error("{} stops, since a mount has covered {}: its newest data lies beneath", member.name,
                member.directory);
  syscall(SYS_pidfd_send_signal, process, SIGKILL, nullptr, 0);
}

// Zero unless a manager asks for one, and the member agrees.
Task<uint64_t> find_fresh_start(rpc::Network& network, const config::Config& config,
                                const etcd::MemberOptions& member,
                                const std::vector<etcd::MemberAddress>& judges) {
  std::vector<Task<Result<pb::FreshStart>>> questions;
  questions.reserve(config.manager_addresses.size());
  for (const std::string& manager : config.manager_addresses) {
    questions.push_back(
        attempt(network.peer(manager).call(admin::kFreshStart, {}, kBetweenQuestions)));
  }
  uint64_t id = 0;
  for (const auto& answer : co_await gather(network.env(), std::move(questions))) {
    if (answer) id = std::max(id, answer->id());
  }
  co_return id != 0 && co_await etcd::is_fresh_start_due(network.env(), member, id, judges) ? id
                                                                                            : 0;
}

Task<> await_fresh_start(rpc::Network& network, const config::Config& config,
                         etcd::MemberOptions member, uint64_t& id) {
  while (id == 0) {
    co_await network.env().sleep(kBetweenQuestions);
    id = co_await find_fresh_start(network, config, member, member.members);
  }
}

// It goes by its own member alone, since the others may have started afresh already. The cluster
// may have grown since that one started.
Task<> end_for_recovery(rpc::Network& network, config::Config config, etcd::MemberOptions member,
                        int process) {
  for (uint64_t id = 0; id == 0;) {
    co_await network.env().sleep(kBetweenQuestions);
    if (const std::string text = config::with_learnt_members(config.file, config.text);
        text != config.text) {
      config = config::parse(text, config.file, {.drives = false, .caches = false});
      member.members = config.etcd_members.front().members;
    }
    const std::vector judges{member.self()};
    id = co_await find_fresh_start(network, config, member, judges);
  }
  spdlog::error("{} stops for `millpond metadata recover`: start it again", member.name);
  syscall(SYS_pidfd_send_signal, process, SIGKILL, nullptr, 0);
}

// Leaves a process behind that, once the result is closed, sees the member through to its vote, and
// then watches its folder, for a recovery, and its room if no manager does. It ends with the
// member. Call this before any thread is started.
os::Descriptor fork_promoter(Context& context, const etcd::MemberOptions& member) {
  const os::Descriptor self(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  std::array<int, 2> ends{};
  const pid_t child = self && pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) throw Error(Code::kIo, "cannot start a process: {}", std::strerror(errno));
  if (child > 0) {
    waitpid(child, nullptr, 0);
    close(ends[0]);
    return os::Descriptor(ends[1]);
  }
  // etcd would never reap a child, so this is left to a grandchild.
  if (fork() != 0) _exit(0);
  close(ends[1]);
  char nothing = 0;
  std::ignore = read(ends[0], &nothing, 1);
  try {
    context.run([&](rpc::Network& network) {
      Env& env = network.env();
      std::vector<Task<>> tasks;
      tasks.push_back(end_if_covered(env, member, self.get()));
      tasks.push_back(promote(env, member));
      tasks.push_back(end_for_recovery(network, context.config(), member, self.get()));
      if (!has_manager_beside(context.config(), member)) {
        tasks.push_back(report_lack_of_room(network, context.config().manager_addresses, member));
      }
      return either(env, readable(env, self.get()), run_all(env, std::move(tasks)));
    });
  } catch (const std::exception& error) {
    complain(error.what());
  }
  _exit(0);
}

Task<> prepare_as_usual(rpc::Network& network, etcd::MemberOptions member, etcd::Start& start) {
  start = co_await etcd::prepare_member(network, std::move(member));
}

Task<> prepare_etcd(rpc::Network& network, const config::Config& config, etcd::MemberOptions member,
                    etcd::Start& start) {
  uint64_t id = co_await find_fresh_start(network, config, member, member.members);
  if (id == 0) {
    co_await either(network.env(), prepare_as_usual(network, member, start),
                    await_fresh_start(network, config, member, id));
  }
  if (id != 0) start = etcd::prepare_fresh_start(network.env(), member, id);
  start.arguments.insert(start.arguments.begin(), "etcd");
}

pid_t run_as_child(const std::vector<std::string>& arguments) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw Error(Code::kIo, "cannot start a process: {}", std::strerror(errno));
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  process::become(arguments);
}

Task<> await_following(Env& env, etcd::MemberOptions member, bool& has_caught_up) {
  const Result<> result = co_await attempt(
      with_timeout(env, etcd::kLongestFollowing, etcd::await_member(env, std::move(member))));
  has_caught_up = result.has_value();
}

// The flags would slow every later election, so this step is left to a child too.
bool catch_up_as_follower(etcd::Start start, const etcd::MemberOptions& member) {
  if (start.following.empty()) return true;
  spdlog::info("{} catches up before it stands for election", member.name);
  std::ranges::copy(start.following, std::back_inserter(start.arguments));
  const pid_t child = run_as_child(start.arguments);
  bool has_caught_up = false;
  os::run([&](Env& env) { return await_following(env, member, has_caught_up); });
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return has_caught_up;
}

bool pass_trial(etcd::Start start, const etcd::MemberOptions& member) {
  if (!start.on_trial) return true;
  const fs::path log = fs::path(member.directory) / "member" / "wal";
  const etcd::Position before = etcd::read_log(log).last;
  std::ranges::copy(etcd::kFollowingFlags, std::back_inserter(start.arguments));
  start.arguments.emplace_back(etcd::kTrialFlag);
  const pid_t child = run_as_child(start.arguments);
  const auto deadline = std::chrono::steady_clock::now() + etcd::kLongestFollowing;
  bool has_grown = false;
  while (waitpid(child, nullptr, WNOHANG) == 0) {
    has_grown = has_grown || etcd::read_log(log).last > before;
    if (has_grown || std::chrono::steady_clock::now() > deadline) kill(child, SIGKILL);
    std::this_thread::sleep_for(50ms);
  }
  return etcd::Shelf(member.directory).end_trial() && has_grown;
}

// An etcd that joins with no log asks its peers for the list of members, once, and exits if they do
// not answer. So that step is left to a child, which is stopped as soon as there is a log. It
// takes its id from the first peer that answers, and one that is behind gives the id that was
// removed, under which it would wait for ever.
bool get_first_log(const etcd::Start& start, const etcd::MemberOptions& member) {
  if (start.learner == 0) return true;
  const pid_t child = run_as_child(start.arguments);
  const fs::path log = fs::path(member.directory) / "member" / "wal";
  while (waitpid(child, nullptr, WNOHANG) == 0) {
    if (fs::exists(log)) kill(child, SIGKILL);
    std::this_thread::sleep_for(5ms);
  }
  return fs::exists(log) && etcd::read_log(log).member == start.learner;
}

// Under its mount point it would find no data, and rejoin there.
void await_mount(const etcd::MemberOptions& member) {
  for (bool has_said = false;; std::this_thread::sleep_for(200ms)) {
    try {
      return config::note_mounts(
          {fs::path(member.directory) / "member"},
          fs::path(member.credentials.certificate).replace_extension(".mounts"));
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) {
        return spdlog::warn("{} cannot note its mounts: {}", member.name, error.what());
      }
      if (!std::exchange(has_said, true))
        spdlog::warn("{} is waiting: {}", member.name, error.what());
    }
  }
}

void become_folders_owner(const etcd::MemberOptions& member) {
  const fs::path folder = member.directory;
  setup::become_owner_of(fs::exists(folder) ? folder : folder.parent_path(),
                         member.credentials.key);
}

}  // namespace

void run_etcd(Context& context, const std::string& name) {
  etcd::MemberOptions member =
      assume(context.config(), context.config().etcd_members, "etcd", name);
  become_folders_owner(member);
  await_mount(member);
  become_folders_owner(member);
  config::require_usable(member);
  setup::check_etcd(member);
  member.founding = !fs::exists(config::founded_mark(member.credentials));
  config::require_outlasting_boot(member.directory, context.config().file);
  make_parent(member.directory);
  const os::Descriptor closed_by_exec = fork_promoter(context, member);
  etcd::Start start;
  for (;;) {
    context.run([&](rpc::Network& network) {
      return prepare_etcd(network, context.config(), member, start);
    });
    if (get_first_log(start, member) && catch_up_as_follower(start, member) &&
        pass_trial(start, member))
      break;
    spdlog::warn("{} could not join etcd, and tries again", member.name);
    std::this_thread::sleep_for(2s);
  }
  // By default the Go runtime spends much of a storm collecting a small heap, on every core.
  setenv("GOGC", "400", 0);
  setenv("GOMAXPROCS", "4", 0);
  process::become(start.arguments);
}

}  // namespace millpond::cli
