#include "tools/cli/context.h"

#include <csignal>

#include "runtime/base/outcome.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"
#include "tools/cli/role_startup.h"
#include "tools/config/learnt_managers.h"

namespace millpond::cli {
namespace {

constexpr Duration kWithdrawalTimeout = 5s;

Task<> with_network(Env& env, const rpc::Handshake& handshake,
                    const std::function<Task<>(rpc::Network&)>& main) {
  rpc::Network network(env, handshake);
  co_await main(network);
}

Task<> show_activity(Env& env, const std::string& activity) {
  Progress progress;
  for (;;) {
    co_await env.sleep(250ms);
    progress.show(activity);
  }
}

Task<> learn_name(Env& env, std::string address, Promise<> first, size_t& unanswered) {
  const bool found = (co_await attempt(os::hosts_of(env, std::move(address)))).has_value();
  if (found || --unanswered == 0) first.set();
}

// A slow name server must not use up the patience that is meant for the cluster.
Task<> until_one_is_found(Env& env, const std::vector<std::string>& addresses) {
  const Promise<> first;
  size_t unanswered = addresses.size();
  TaskGroup look_ups(env);
  for (const std::string& each : addresses)
    look_ups.spawn(learn_name(env, each, first, unanswered));
  co_await first.get();
}

// Passes on a signal that this process ignores, or handles elsewhere.
Task<> until_fatal_signal(Env& env, int& fatal) {
  for (;;) {
    const int number = co_await os::stop_signal(env);
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (action.sa_handler == SIG_DFL) {
      fatal = number;
      co_return;
    }
    std::raise(number);
  }
}

// The signal ends the process only once the command can do nothing more. A second one does at once.
Task<> withdraw_on_signal(Env& env, admin::Client& client, Task<> command) {
  int number = 0;
  co_await either(env, until_fatal_signal(env, number), std::move(command));
  if (number == 0) co_return;
  const Result<> withdrawn =
      co_await attempt(with_timeout(env, kWithdrawalTimeout, client.withdraw()));
  complain(fmt::format("{}{}", left_open(Error(Code::kUnavailable, "interrupted")).what(),
                       withdrawn ? "" : ", or may yet be"));
  std::raise(number);
}

Task<> with_client(rpc::Network& network, Context& context, const std::string& activity,
                   bool withdraws, const std::function<Task<>(admin::Client&)>& question) {
  TaskGroup display(network.env());
  display.spawn(show_activity(network.env(), activity));
  co_await until_one_is_found(network.env(), context.config().manager_addresses);
  admin::Client client(network, context.config().manager_addresses, context.patience);
  co_await (withdraws ? withdraw_on_signal(network.env(), client, question(client))
                      : question(client));
}

}  // namespace

const config::Config& Context::config() {
  if (!config_) {
    config_ = config::load(config::locate(config_flag), {.drives = false, .caches = false});
    config::add_learnt_managers(*config_);
  }
  return *config_;
}

void Context::insist_on_encryption(tls::Encryption least) {
  config();
  config_->encryption = std::max(config_->encryption, least);
}

void Context::run(const std::function<Task<>(rpc::Network&)>& main) {
  const tls::Handshake handshake = config::handshake(config(), host);
  os::run([&](Env& env) { return with_network(env, handshake, main); });
}

void Context::ask(const std::string& activity, OnSignal on_signal,
                  const std::function<Task<>(admin::Client&)>& question) {
  run([&](rpc::Network& network) {
    return with_client(network, *this, activity, on_signal == OnSignal::kWithdraw, question);
  });
}

int exit_status_for(std::string_view error) { return says_left_open(error) ? 3 : 1; }

void Context::report_failure(const std::string& name, const std::string& error) {
  complain(scope.text(error.contains(name) ? error : fmt::format("{}: {}", name, error)));
  exit_status = std::max(exit_status, exit_status_for(error));
}

void Context::report_failures(const pb::Outcomes& outcomes) {
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    if (outcome.code() == 0) note_effect();
    if (outcome.code() != 0) report_failure(outcome.name(), outcome.error());
    if (!outcome.warning().empty()) complain("warning: " + outcome.warning());
  }
}

int Context::conclude(int status) const {
  if (status != 1 || !had_effect_) return status;
  const Error partial =
      left_open(Error(Code::kInvalid, "it failed after it had changed something"));
  complain(partial.what());
  return exit_status_for(partial.what());
}

}  // namespace millpond::cli
