// What every command is given: the global options, and a way to the cluster. One thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/admin/client.h"
#include "protocol/admin/noted.h"
#include "protocol/meta/attachments.h"
#include "runtime/os/processes.h"
#include "tools/cli/scope.h"
#include "tools/config/config.h"

namespace millpond::cli {

// 3 for an error that leaves open whether the command was carried out, and else 1.
int exit_status_for(std::string_view error);

class Context {
 public:
  std::string config_flag;
  Scope scope;
  std::string host;  // that this process runs, if any
  bool json = false;
  int exit_status = 0;
  Duration patience = 10s;  // with a cluster that does not answer

  // Loaded on first use, with no look at drives or caches.
  const config::Config& config();

  // For a process whose connections carry keys or plain text: it overrules `encrypt = false`.
  void insist_on_encryption(tls::Encryption least);

  // Runs an event loop, with the cluster's key, until `main` ends.
  void run(const std::function<Task<>(rpc::Network&)>& main);

  // Asks a manager, and blocks. If that takes long, shows `activity` on standard error. The request
  // and the reply have the scope's local names.
  template <class Request, class Reply>
  Reply call(rpc::Method<Request, Reply> method, Request request,
             const std::string& activity = "Waiting for the cluster") {
    if constexpr (requires { request.add_requesters(); }) {
      for (const ProcessName& process : os::lineage())
        *request.add_requesters() = meta::to_record(process);
    }
    OnSignal on_signal = OnSignal::kExit;
    if constexpr (requires { request.mutable_intent(); }) {
      request.mutable_intent()->set_must_be_noted(admin::must_be_noted(request));
      // Clones are made all or none, so they go on.
      if (!std::same_as<Request, pb::CloneRequest>) on_signal = OnSignal::kWithdraw;
    }
    if constexpr (requires { request.backup_records(); }) on_signal = OnSignal::kWithdraw;
    scope.to_full(request);
    Reply reply;
    ask(activity, on_signal,
        [&](admin::Client& client) { return keep(client.call(method, request), reply); });
    scope.to_local(reply);
    return reply;
  }

  // For questions that take several calls. They may change `activity` as they go.
  void ask(const std::string& activity, const std::function<Task<>(admin::Client&)>& question) {
    ask(activity, OnSignal::kExit, question);
  }

  // Both also fail the command. The second reports each failure and warning among `outcomes`.
  void report_failure(const std::string& name, const std::string& error);
  void report_failures(const pb::Outcomes& outcomes);
  // Something has changed, so a failure of another name, or of the output, is no plain refusal.
  void note_effect() { had_effect_ = true; }
  // The exit status of a command that would end with `status`. Says why, if that is another.
  int conclude(int status) const;

  // A place for a command's arguments, which lasts as long as this.
  template <class T>
  T& make() {
    return *static_cast<T*>(arguments_.emplace_back(std::make_shared<T>()).get());
  }

 private:
  enum class OnSignal : uint8_t { kExit, kWithdraw };

  template <class Reply>
  static Task<> keep(Task<Reply> call, Reply& reply) {
    reply = co_await call;
  }
  void ask(const std::string& activity, OnSignal on_signal,
           const std::function<Task<>(admin::Client&)>& question);

  bool had_effect_ = false;
  std::optional<config::Config> config_;
  std::vector<std::shared_ptr<void>> arguments_;
};

}  // namespace millpond::cli
