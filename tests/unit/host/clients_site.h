// A site for tests of who may use a disk.
#pragma once

#include <gmock/gmock.h>

#include "protocol/meta/attachments.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {

using testing::HasSubstr;

// The disk's client is a VM, which has written since the snapshot d@s. Like QEMU, it does not come
// back until a test has it open the disk again.
class ClientsSite : public Site {
 protected:
  using Process = std::unique_ptr<sim::Program>;

  explicit ClientsSite(pb::Attachment::Kind kind = pb::Attachment::VM) {
    client.reset();
    world.run_for(100ms);
    vms_name = kind == pb::Attachment::TOOL ? attach(0) : name_for(kind, 0);
    given(0).clear();
    client = open(0, vms_name, vm->name());
    client->write(0, 1);
    snapshot("d@s");
    client->write(0, 2);
  }

  Process start(Peer looks = {.program = "guest"}) {
    return std::make_unique<sim::Program>(wires, std::move(looks));
  }
  // A process of its own, which lasts as long as the test.
  const ProcessName& newcomer(Peer looks = {.program = "guest"}) {
    return newcomers_.emplace_back(start(std::move(looks)))->name();
  }
  void stop_vm() {
    client.reset();
    vm.reset();
  }

  pb::Client meta_client(const sim::Program& process) {
    pb::Client known;
    known.set_host(host(0).name());
    *known.mutable_process() = meta::to_record(process.name());
    return known;
  }

  void restart_host(size_t index, Duration down = 0s) {
    restart(*cluster.members(sim::Role::kHost)[index], [&] { world.run_for(down); });
    world.run_for(3s);
  }

  // Each gives the refusal, if there is one.
  template <class Request>
  std::string run(rpc::Method<Request, pb::Outcomes> method, Request request = {},
                  const std::string& name = "d") {
    request.add_names(name);
    return command(method, request).outcomes(0).error();
  }
  std::string reset(bool force = false) {
    pb::ResetRequest request;
    request.set_snapshot("d@s");
    request.set_force(force);
    return run(admin::kReset, request);
  }
  std::string migrate(size_t to) {
    nexts_name = name_of_next(to);
    return refusal;
  }
  void remove() {
    ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
    ASSERT_EQ(run(admin::kRemoveDisks), "");
  }
  std::string rename(const std::string& from, const std::string& to) {
    pb::RenameRequest request;
    request.set_name(from);
    request.set_new_name(to);
    const Result<pb::AdminDone> done = try_command(admin::kRename, request);
    return done ? "" : done.error().what();
  }
  // What `disk attach` prints. Empty if it fails, with the reason in `refusal`.
  std::string name_for(pb::Attachment::Kind kind, size_t index, const std::string& name = "d") {
    pb::AttachRequest request;
    request.set_host(host(index).name());
    kind == pb::Attachment::RELAYED ? request.set_token(true) : request.set_kind(kind);
    return printed(admin::kAttach, request, name);
  }
  std::string name_with_token(size_t index, const std::string& name = "d") {
    return name_for(pb::Attachment::RELAYED, index, name);
  }
  // Likewise, for `disk migrate`.
  std::string name_of_next(size_t to) {
    pb::MigrateRequest request;
    request.set_host(host(to).name());
    return printed(admin::kMigrate, request, "d");
  }
  template <class Request>
  std::string printed(rpc::Method<Request, pb::Outcomes> method, Request request,
                      const std::string& name) {
    request.add_names(name);
    const pb::Outcome outcome = command(method, request).outcomes(0);
    refusal = outcome.error();
    return outcome.export_name().empty() && refusal.empty() ? name : outcome.export_name();
  }
  // Stores it, as an earlier release might have.
  void plant(const pb::Disk& disk) {
    pb::CommitRequest commit;
    pb::Entry& put = *commit.add_puts();
    put.set_key((meta::disks() / disk.id()).text);
    put.set_value(meta::encode_value(0, disk));
    cluster.store().commit_now(commit);
  }
  pb::DiskInfo info() {
    pb::DiskInfoRequest request;
    request.set_name("d");
    return command(admin::kDiskInfo, request);
  }

  void expect_in_use() {
    const auto in_use = HasSubstr(fmt::format("in use on host0 by guest (pid {})", vm->name().pid));
    EXPECT_THAT(reset(), in_use);
    EXPECT_THAT(run(admin::kDetach), in_use);
    EXPECT_THAT(rename("d", "other"), in_use);
    pb::AttachRequest elsewhere;
    elsewhere.set_host(host(2).name());
    EXPECT_THAT(run(admin::kAttach, elsewhere), in_use);
    for (const size_t other : {1, 2}) {
      EXPECT_FALSE(try_open(other, "d", newcomer()));
      EXPECT_THAT(refusal, HasSubstr("no attachment"));
    }
    const auto twin = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
    EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
    ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
    EXPECT_THAT(run(admin::kRemoveDisks), in_use);
    client = open(0, vms_name, vm->name());
    EXPECT_EQ(client->read(0), 2);
    client->write(0, 4);
  }

  Process vm = start();
  std::string vms_name;
  std::string nexts_name;  // that the last `migrate` printed

 private:
  std::vector<Process> newcomers_;
};

}  // namespace millpond::host
