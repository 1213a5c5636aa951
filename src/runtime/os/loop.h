// The production Env: one thread's event loop.
#pragma once

#include <array>

#include "runtime/io/task_group.h"
#include "runtime/os/driver.h"
#include "runtime/os/os.h"
#include "runtime/os/processes.h"
#include "runtime/os/strain.h"
#include "runtime/os/workers.h"

namespace millpond::os {

class Loop final : public Env {
 public:
  explicit Loop(Backend backend);
  ~Loop() override;

  static Loop& of(Env& env) { return dynamic_cast<Loop&>(env); }

  // Runs until `main` ends, and rethrows what it throws; or cancels it when `stop` is rung.
  void drive(const std::function<Task<>(Env&)>& main, const Doorbell* stop = nullptr);

  Backend backend() const { return backend_; }
  Driver& driver() { return *driver_; }
  // For system calls that wait. Unlike offloaded work, they do not queue behind computation.
  Workers& blocking() { return blocking_; }
  // For parts of requests that the loop has no time for.
  Workers& helpers() { return helpers_; }
  Strain& strain() { return strain_; }

  Time now() const override;
  bool is_strained() override { return strain_.wants_help(); }
  uint64_t random() override;
  int64_t unix_seconds() const override;
  Duration cpu_time() const override { return thread_cpu_time() - polled_; }
  std::optional<Duration> age_of(const ProcessName& process) const override {
    return os::age_of(process, now());
  }
  std::string boot() const override { return this_boot(); }
  bool is_open(uint64_t socket) const override { return os::is_open(socket); }
  uint32_t read_pid_file(const std::string& path) const override { return os::read_pid_file(path); }
  bool has_other_link(const std::string& path) const override { return os::has_other_link(path); }
  Task<std::unique_ptr<Stream>> connect(std::string address) override;
  std::unique_ptr<Listener> listen(const std::string& address, const std::string& group) override;
  Task<std::unique_ptr<File>> open(std::string path, uint64_t size_if_new) override;
  Task<std::unique_ptr<File>> open_to_read(std::string path) override;
  Task<> offload(std::function<void()> work) override;
  Task<> offload_urgently(std::function<void()> work) override;
  Task<> run_on_new_thread(std::string name, std::function<Task<>(Env&)> main) override;
  const std::shared_ptr<Mailbox>& mailbox() override { return mailbox_; }

 private:
  Task<> collect_from(Workers& workers);
  Task<> open_mail();
  bool poll(Time time);

  Backend backend_;
  std::array<uint64_t, 128> entropy_{};
  size_t entropy_left_ = 0;
  Doorbell mail_has_come_;
  std::shared_ptr<Mailbox> mailbox_;
  Workers background_;
  Workers blocking_;
  Workers helpers_;
  Strain strain_;
  Duration polled_{};
  Time no_polling_until_;
  std::unique_ptr<Driver> driver_;
};

}  // namespace millpond::os
