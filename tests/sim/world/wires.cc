#include "sim/world/wires.h"

#include "sim/world/socket.h"
#include "sim/world/world.h"

namespace millpond::sim {

namespace {

constexpr Duration kConnectRetry = 1s;
constexpr int kConnectAttempts = 30;

template <class Set, class Key>
void erase_one(Set& set, const Key& key) {
  if (const auto it = set.find(key); it != set.end()) set.erase(it);
}

}  // namespace

class Wires::OpenListener final : public Listener {
 public:
  OpenListener(Port& port, std::string address) : port_(port), address_(std::move(address)) {
    port_.listener = this;
  }
  ~OpenListener() override {
    if (port_.listener == this) port_.close();
  }

  Task<std::unique_ptr<Stream>> accept() override {
    while (port_.listener != this || port_.waiting.empty()) co_await port_.changed.wait();
    std::unique_ptr<Stream> stream = std::move(port_.waiting.front());
    port_.waiting.pop_front();
    co_return stream;
  }
  std::string address() const override { return address_; }

 private:
  Port& port_;
  std::string address_;
};

void Wires::Port::close() {
  listener = nullptr;
  waiting.clear();
}

std::unique_ptr<Listener> Wires::listen(Process& process, const std::string& address) {
  std::string bound = address;
  if (bound.starts_with("0.0.0.0:")) bound.replace(0, bound.find(':'), process.name());
  if (bound.ends_with(":0")) bound.replace(bound.size() - 1, 1, std::to_string(++last_port_));
  Port& port = ports_[bound];
  if (port.listener != nullptr) throw Error(Code::kBusy, "{} is in use", bound);
  port.process = &process;
  return std::make_unique<OpenListener>(port, bound);
}

Task<std::unique_ptr<Stream>> Wires::connect(Process& from, std::string address,
                                             ProcessName caller) {
  Port& port = ports_[address];
  for (int attempt = 0; attempt < kConnectAttempts; ++attempt) {
    co_await world_.sleep(delay(from, port.process != nullptr ? *port.process : from));
    const bool local = address.starts_with('/') || port.process == &from;
    if (port.process != nullptr && !local &&
        (!reaches(from, *port.process) || !reaches(*port.process, from) ||
         blocked_.contains({&from, port.process}) || blocked_ports_.contains({&from, address}))) {
      co_await world_.sleep(kConnectRetry);
      continue;
    }
    if (port.listener == nullptr) throw Error(Code::kUnavailable, "{} refused to connect", address);

    const auto [near, far] = Socket::pair(from, *port.process, local);
    if (sockets_.size() + 2 > sockets_.capacity()) {
      std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
    }
    sockets_.insert(sockets_.end(), {near, far});
    far->caller = looks_.contains(caller.pid) ? looks_.at(caller.pid) : Peer{.program = "guest"};
    if (far->caller.address.empty()) far->caller.process = caller;
    if (!address.starts_with('/')) far->caller.address = from.name();
    if (far->caller.address.empty()) {
      callers_.push_back(near);
      far->caller.socket = callers_.size();
    }
    port.waiting.push_back(far->stream());
    port.changed.notify_all();
    co_return near->stream();
  }
  throw Error(Code::kUnavailable, "connecting to {} timed out", address);
}

std::optional<Duration> Wires::age_of(const ProcessName& program) const {
  const auto found = programs_.find(program.pid);
  if (found == programs_.end()) return std::nullopt;
  return world_.now() - found->second;
}

bool Wires::is_open(uint64_t socket) const {
  const std::shared_ptr<Socket> caller = callers_.at(socket - 1).lock();
  return caller && !caller->is_closed();
}

Program::Program(Wires& wires, Peer looks)
    : wires_(wires), name_{.boot = wires.boot, .pid = ++wires.last_pid_} {
  wires_.programs_[name_.pid] = wires_.world_.now();
  wires_.looks_[name_.pid] = std::move(looks);
}

void Wires::heal_one_way(const Process& from, const Process& to) {
  erase_one(cuts_, std::pair(&from, &to));
}

void Wires::cut(const Process& a, const Process& b) {
  cut_one_way(a, b);
  cut_one_way(b, a);
}

void Wires::heal(const Process& a, const Process& b) {
  heal_one_way(a, b);
  heal_one_way(b, a);
}

void Wires::rejoin(const Process& process) { erase_one(isolated_, &process); }

void Wires::heal_all() {
  cuts_.clear();
  blocked_.clear();
  blocked_ports_.clear();
  narrow_.clear();
  isolated_.clear();
}

bool Wires::reaches(const Process& from, const Process& to) const {
  if (&from == &to) return true;
  return to.powered() && !isolated_.contains(&from) && !isolated_.contains(&to) &&
         !cuts_.contains({&from, &to});
}

Duration Wires::delay(const Process& from, const Process& to) {
  const bool lost = world_.random().chance(from.loss_rate + to.loss_rate);
  return world_.random().draw(latency) + from.network_delay + to.network_delay +
         (lost ? 200ms : 0ms);
}

std::vector<std::shared_ptr<Socket>> Wires::sockets_of(const Process& process) {
  std::vector<std::shared_ptr<Socket>> found;
  for (const std::weak_ptr<Socket>& known : sockets_) {
    std::shared_ptr<Socket> socket = known.lock();
    if (socket && &socket->process() == &process) found.push_back(std::move(socket));
  }
  return found;
}

void Wires::reset_connections(const Process& process, double rate) {
  for (const std::shared_ptr<Socket>& socket : sockets_of(process)) {
    if (world_.random().chance(rate)) socket->reset();
  }
}

void Wires::close_all(const Process& process) {
  for (const std::shared_ptr<Socket>& socket : sockets_of(process)) socket->close();
  for (auto& [address, port] : ports_) {
    if (port.process == &process) port.close();
  }
}

}  // namespace millpond::sim
