#include "host/role/pins.h"

#include "protocol/meta/keys.h"

namespace millpond::host {
namespace {

std::string stem_of(const meta::Path& path, const std::string& host) {
  return fmt::format("{}@{}/{}/", path.disk, path.snapshot, host);
}

bool is_running(const Env& env, const pb::Attachment& pin) {
  return pin.client().has_process() && env.age_of(meta::from_record(pin.client().process()));
}

// Stores `pin`, or erases the one that is there, unless that is of a process which runs.
Task<> replace_pin(meta::Client meta, std::string name, std::optional<pb::Attachment> pin) {
  const meta::Key<pb::Pins> key = meta::pins() / name;
  for (;;) {
    meta::Reader reader(meta, meta::Urgency::kUrgent);
    const auto known = co_await reader.get(key);
    if (known ? is_running(meta.env, known->record.attachments(0)) : !pin) co_return;
    meta::Transaction transaction(meta, meta::Urgency::kUrgent);
    transaction.expect(key, known ? known->revision : 0);
    if (pin) {
      pb::Pins pins;
      pins.set_name(name);
      *pins.add_attachments() = *pin;
      transaction.put(key, pins);
    } else {
      transaction.erase(key);
    }
    const auto done = co_await attempt(transaction.commit());
    if (done && *done) co_return;
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

pb::Attachment make_pin(const std::string& host, uint64_t snapshot) {
  pb::Attachment pin;
  pin.mutable_client()->set_host(host);
  pin.set_snapshot_id(snapshot);
  return pin;
}

}  // namespace

Task<uint64_t> find_pin(meta::Client meta, Caller caller) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  const meta::Prefix<pb::Pins> here{(meta::pins() / stem_of(caller.name.path, caller.host)).text};
  for (const auto& [pins, revision] : co_await reader.list(here)) {
    pb::Attachment pin = pins.attachments(0);
    if (!caller.is_process_of(pin)) continue;
    if (!pin.client().has_process()) {
      *pin.mutable_client()->mutable_process() = meta::to_record(caller.peer.process);
      co_await replace_pin(meta, pins.name(), pin);
    }
    co_return pin.snapshot_id();
  }
  co_return 0;
}

Task<> pin_for_vm(meta::Client meta, std::string host, meta::Path path, std::string pid_file,
                  uint64_t snapshot) {
  pb::Attachment pin = make_pin(host, snapshot);
  pin.set_pid_file(pid_file);
  co_await replace_pin(meta, stem_of(path, host) + pid_file, std::move(pin));
}

Task<> unpin_for_vm(meta::Client meta, std::string host, meta::Path path, std::string pid_file) {
  co_await replace_pin(meta, stem_of(path, host) + pid_file, std::nullopt);
}

}  // namespace millpond::host
