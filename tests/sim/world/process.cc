#include "sim/world/process.h"

#include "runtime/io/mailbox.h"
#include "sim/world/world.h"

namespace millpond::sim {

namespace {

constexpr int64_t kUnixSecondsAtStart = 1'800'000'000;

Duration scaled(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace

Loop::Loop(Process& process, std::string name)
    : process_(process),
      world_(process.world()),
      name_(std::move(name)),
      mailbox_(std::make_shared<Mailbox>([this] { has_mail_ = true; })) {
  world_.loops_.push_back(this);
}

Loop::~Loop() {
  mailbox_->close();
  std::erase(world_.loops_, this);
}

Time Loop::now() const { return process_.clock(); }

bool Loop::is_strained() { return world_.random().chance(process_.strain_rate); }

bool Loop::takes_shortcut() { return !world_.random().chance(process_.slow_path_rate); }

uint64_t Loop::random() { return world_.random()(); }

int64_t Loop::unix_seconds() const {
  return kUnixSecondsAtStart + (world_.now() + process_.clock_lead) / 1s;
}

std::optional<Duration> Loop::age_of(const ProcessName& program) const {
  return world_.wires().age_of(program);
}

std::string Loop::boot() const { return world_.wires().boot; }

bool Loop::is_open(uint64_t socket) const { return world_.wires().is_open(socket); }

uint32_t Loop::read_pid_file(const std::string& path) const {
  const auto& files = world_.wires().pid_files;
  return files.contains(path) ? files.at(path) : 0;
}

bool Loop::has_other_link(const std::string& path) const {
  return world_.wires().linked_files.contains(path);
}

Task<std::unique_ptr<Stream>> Loop::connect(std::string address) {
  return world_.wires().connect(process_, std::move(address));
}

std::unique_ptr<Listener> Loop::listen(const std::string& address, const std::string& /*group*/) {
  return world_.wires().listen(process_, address);
}

Task<std::unique_ptr<File>> Loop::open(std::string path, uint64_t size_if_new) {
  return process_.drive(path).open(size_if_new);
}

Task<std::unique_ptr<File>> Loop::open_to_read(std::string path) {
  return process_.drive(path).open_to_read();
}

Task<> Loop::offload(std::function<void()> work) {
  co_await sleep(world_.random().draw(process_.offload_latency));
  work();
}

Task<> Loop::run_on_new_thread(std::string name, std::function<Task<>(Env&)> main) {
  std::optional<Result<>> result;
  Condition done;
  Loop thread(process_, std::move(name));
  TaskGroup tasks(thread);
  tasks.spawn(deliver(main(thread), result, done));
  co_await done.wait();
  unwrap(std::move(*result));
}

Duration Loop::next_turn() const {
  if (process_.paused() || process_.stuck_thread == name_) return Duration::max();
  const Duration earliest = std::max(world_.now(), busy_until_);
  if (has_ready() || has_mail_) return earliest;
  const Time deadline = next_deadline();
  return deadline == kNever ? Duration::max() : std::max(earliest, process_.true_time(deadline));
}

void Loop::take_turn() {
  has_core_ = !has_core_ && process_.core_latency.most > 0s;
  if (has_core_) {
    busy_until_ = world_.now() + world_.random().draw(process_.core_latency);
    return;
  }
  busy_until_ = world_.now() + world_.random().draw(process_.turn_latency);
  cpu_time_ += busy_until_ - world_.now();
  if (std::exchange(has_mail_, false)) mailbox_->open_all();
  run();
}

Process::Process(World& world, std::string name) : world_(world), name_(std::move(name)) {
  set_clock(Time(world_.random().between(1h, 1000h)));
}

void Process::spawn(Task<> task) {
  restore_power();
  tasks_.spawn(watch(std::move(task)));
}

Task<> Process::watch(Task<> task) {
  const Result<> result = co_await attempt(std::move(task));
  if (!result) world_.failure_ = fmt::format("{} failed: {}", name_, result.error().what());
}

void Process::kill() {
  // Sockets and files go first, so that no destructor gets a last word that a signal would deny it.
  world_.wires().close_all(*this);
  for (auto& [path, drive] : drives_) drive.close();
  tasks_.cancel();
  paused_ = false;
  ++deaths_;
}

void Process::cut_power() {
  powered_ = false;
  kill();
  for (auto& [path, drive] : drives_) drive.lose_unsynced();
  set_clock(Time(world_.random().between(5s, 60s)));
}

void Process::set_clock(Time time) {
  clock_set_at_ = world_.now();
  clock_set_to_ = time;
}

void Process::set_drift(double drift) {
  set_clock(clock());
  drift_ = drift;
}

Time Process::clock() const {
  const Duration elapsed = world_.now() - clock_set_at_;
  return clock_set_to_ + elapsed + scaled(elapsed, drift_);
}

Duration Process::true_time(Time time) const {
  const Duration shown = time - clock_set_to_;
  if (drift_ == 0) return clock_set_at_ + shown;
  constexpr Duration kRounding = 3ns;
  return clock_set_at_ + scaled(shown, 1 / (1 + drift_)) + kRounding;
}

Drive& Process::drive(const std::string& path) {
  return drives_.try_emplace(path, world_).first->second;
}

}  // namespace millpond::sim
