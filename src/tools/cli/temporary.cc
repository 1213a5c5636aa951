#include "tools/cli/temporary.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include <future>
#include <random>

#include "protocol/admin/renewal.h"
#include "runtime/base/outcome.h"
#include "runtime/io/task_group.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/os.h"
#include "tools/backup/client.h"
#include "tools/cli/output.h"
#include "tools/cli/staging.h"

namespace millpond::cli {
namespace {

uint64_t random_intent() {
  std::random_device source;
  return std::uniform_int_distribution<uint64_t>(1)(source);
}

Task<> renew_until(rpc::Network& network, std::vector<std::string> managers, uint64_t intent,
                   const os::Doorbell& done) {
  TaskGroup renewals(network.env());
  renewals.spawn(admin::keep_renewing(network, std::move(managers), intent));
  co_await os::wait_ready(network.env(), done.fd(), POLLIN);
}

// Returns false if it was gone already. It is for cleaning up, so it does not throw.
bool discard(Context& context, const Temporary& temporary) {
  const auto method = temporary.name.contains('@') ? admin::kRemoveSnapshots : admin::kRemoveDisks;
  pb::RemoveRequest request;
  request.add_names(temporary.name);
  request.set_made_by(temporary.intent);
  request.set_force(true);  // after a restart of its host, this process may count as a reader
  try {
    call_once_idle([&] { return context.call(method, request, "Cleaning up"); });
  } catch (const Error& error) {
    if (error.code() == Code::kNotFound) return false;
    complain(
        fmt::format("{} cannot be removed just now, and is left to the cluster", temporary.name));
  }
  return true;
}

}  // namespace

Temporary::Temporary(std::string_view prefix)
    : name(temporary_name(prefix)), intent(random_intent()) {}

Temporary Temporary::for_import(std::string_view disk) {
  return Temporary(fmt::format("{}importing", disk.substr(0, disk.find(':') + 1)));
}

void create_staged(Context& context, const Temporary& staged, const std::string& base,
                   uint64_t size) {
  if (base.empty()) {
    pb::CreateDiskRequest create;
    create.set_name(staged.name);
    create.set_size(size);
    context.call(admin::kCreateDisk, staged.creating(create));
    return;
  }
  pb::CloneRequest clone;
  clone.set_snapshot(base);
  clone.set_name(staged.name);
  context.call(admin::kClone, staged.creating(clone));
}

void with_temporary(Context& context, const Temporary& temporary,
                    const std::function<void()>& create, const std::function<void()>& use) {
  process::defer_interrupts();
  // On a thread of its own, since this one may wait for its input for any time.
  const os::Doorbell done;
  const std::vector<std::string>& managers = context.config().manager_addresses;
  const std::future<void> renewer = std::async(std::launch::async, [&] {
    context.run([&](rpc::Network& network) {
      return renew_until(network, managers, temporary.intent, done);
    });
  });
  const absl::Cleanup stop = [&] {
    done.ring();
    renewer.wait();
  };

  absl::Cleanup undo = [&] { discard(context, temporary); };
  create();
  try {
    use();
  } catch (const Error& error) {
    if (error.code() == Code::kUnavailable || is_left_open(error)) throw;
    std::move(undo).Cancel();
    if (discard(context, temporary)) throw;
    throw Error(error.code(),
                "{}\nThe temporary {} is gone. The cluster removes it if the command is paused or "
                "cut off for {} s: run it again",
                error.what(), temporary.name, admin::kTemporaryLife / 1s);
  }
  if (!temporary.name.contains('@')) std::move(undo).Cancel();
}

void fill(Context& context, const Temporary& disk, const std::string& host,
          const std::function<void(const pb::Outcome&)>& write) {
  const pb::Outcome attached = attach_as_tool(context, disk.name, host);
  // This fails once the temporary has given up its name.
  pb::RenewalRequest renewal;
  renewal.set_made_by(disk.intent);
  context.call(admin::kRenew, renewal);
  // An attachment outlasts a restart of the host, and only a connection can let go of it.
  absl::Cleanup let_go = [&] {
    try {
      const backup::Client closed_at_once(attached.uri(), {"base:allocation"});
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it then ends with this process
    }
  };
  write(attached);
  std::move(let_go).Cancel();
}

}  // namespace millpond::cli
