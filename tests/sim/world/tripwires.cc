#include "sim/world/tripwires.h"

#include "sim/world/world.h"

namespace millpond::sim {
namespace {

// What a pull and its answer take of a link beyond one packet's headers, which no stream counts.
constexpr uint64_t kPullBytes = 210;
constexpr uint64_t kAnswerBytes = 20;
constexpr Duration kPullAgainAfter = 200ms;

}  // namespace

// Both ends of one connection.
struct Tripwires::Strand {
  Process& host;
  Process& node;
  std::string name;
  std::string host_key{};
  std::string node_key{};
  uint64_t owner = 0;
  uint64_t sent = 0;
  uint64_t received = 0;
  uint64_t acknowledged = 0;
  Duration last_arrival{};
  bool is_cut = false;        // at the anchor
  bool is_known_cut = false;  // at the other end
  bool is_abandoned = false;
  Condition answered{};
  Condition ended{};
};

class Tripwires::Near final : public Tripwire {
 public:
  Near(Tripwires& all, std::shared_ptr<Strand> strand) : all_(all), strand_(std::move(strand)) {}
  ~Near() override {
    strand_->is_known_cut = strand_->is_cut = true;
    strand_->ended.notify_all();
  }

  std::string name() const override { return strand_->name; }
  void sign(const std::string& key) override {
    if (!all_.unsigning.contains(&strand_->host)) strand_->host_key = key;
  }
  uint64_t acknowledged() const override { return strand_->acknowledged; }

  uint64_t pull() override {
    Strand& strand = *strand_;
    const Duration now = all_.world_.now();
    const Duration passed =
        strand.node.downlink.carry(strand.host.uplink.carry(now, kPullBytes), kPullBytes);
    strand.last_arrival =
        std::max(strand.last_arrival, passed + all_.world_.wires().delay(strand.host, strand.node));
    all_.send(strand_, strand.last_arrival - now, ++strand.sent);
    return strand.sent;
  }

  Task<> wait() override {
    if (!strand_->is_known_cut && seen_ == strand_->acknowledged) co_await strand_->answered.wait();
    if (strand_->is_known_cut) throw Error(Code::kUnavailable, "the tripwire was cut");
    seen_ = strand_->acknowledged;
  }

 private:
  Tripwires& all_;
  std::shared_ptr<Strand> strand_;
  uint64_t seen_ = 0;
};

class Tripwires::Far final : public Anchor {
 public:
  Far(Tripwires& all, std::shared_ptr<Strand> strand) : all_(all), strand_(std::move(strand)) {}
  // NOLINTNEXTLINE(bugprone-exception-escape): only if memory runs out
  ~Far() override {
    if (!strand_->is_abandoned) cut();
  }

  uint64_t received() const override { return strand_->received; }
  Task<> hold() override {
    while (!strand_->is_cut) co_await strand_->ended.wait();
  }
  void cut() override { all_.cut(strand_); }

 private:
  Tripwires& all_;
  std::shared_ptr<Strand> strand_;
};

class Tripwires::Harbour final : public Anchorage {
 public:
  Harbour(Tripwires& all, Process& process, uint64_t owner)
      : all_(all), process_(process), owner_(owner) {}

  Task<std::unique_ptr<Anchor>> anchor(std::string name, std::string key) override {
    for (const std::shared_ptr<Strand>& strand : all_.all()) {
      if (&strand->node != &process_ || strand->name != name || strand->is_cut) continue;
      strand->node_key = key;
      strand->owner = owner_;
      co_return std::make_unique<Far>(all_, strand);
    }
    throw Error(Code::kUnavailable, "no tripwire has come from {}", name);
  }

 private:
  Tripwires& all_;
  Process& process_;
  uint64_t owner_;
};

Task<std::unique_ptr<Tripwire>> Tripwires::lay(Process& from, std::string address) {
  if (!are_carried) throw Error(Code::kUnavailable, "{} refused to connect", address);
  Process& node = *co_await world_.wires().reach(from, std::move(address));
  const auto strand =
      std::make_shared<Strand>(from, node, fmt::format("{}:{}", from.name(), ++laid_));
  std::erase_if(strands_, [](const auto& each) { return each.expired(); });
  strands_.push_back(strand);
  co_return std::make_unique<Near>(*this, strand);
}

std::unique_ptr<Anchorage> Tripwires::anchorage(Process& process, uint64_t owner) {
  return std::make_unique<Harbour>(*this, process, owner);
}

bool Tripwires::has_anchors(const Process& process, uint64_t owner) const {
  return std::ranges::any_of(all(), [&](const auto& strand) {
    return &strand->node == &process && strand->owner == owner && !strand->is_cut;
  });
}

void Tripwires::abandon(const Process& process) {
  for (const std::shared_ptr<Strand>& strand : all()) {
    if (&strand->node != &process) continue;
    strand->is_abandoned = true;
    if (outlive_by == 0ns || !process.powered()) {
      cut(strand);
    } else {
      world_.after(outlive_by, [this, strand] { cut(strand); });
    }
  }
}

void Tripwires::reset(const Process& process, double rate) {
  for (const std::shared_ptr<Strand>& strand : all()) {
    if ((&strand->node == &process || &strand->host == &process) && world_.random().chance(rate))
      cut(strand);
  }
}

void Tripwires::send(const std::shared_ptr<Strand>& strand, Duration delay, uint64_t place) {
  world_.after(delay, [this, strand, place] {
    if (strand->is_known_cut) return;
    if (proxied.contains(&strand->host)) {
      if (strand->host_key.empty()) acknowledge(strand, 0ns, place);
      if (strand->node_key.empty() && !strand->is_cut) strand->received = place;
      return;
    }
    if (!world_.wires().reaches(strand->host, strand->node))
      return send(strand, kPullAgainAfter, place);
    if (strand->is_cut || strand->host_key != strand->node_key) return;
    strand->received = std::max(strand->received, place);
    const Duration now = world_.now();
    const Duration passed =
        strand->host.downlink.carry(strand->node.uplink.carry(now, kAnswerBytes), kAnswerBytes);
    acknowledge(strand, passed - now + world_.wires().delay(strand->node, strand->host), place);
  });
}

void Tripwires::acknowledge(const std::shared_ptr<Strand>& strand, Duration delay, uint64_t place) {
  world_.after(delay, [this, strand, place] {
    if (strand->is_known_cut) return;
    if (!proxied.contains(&strand->host) && !world_.wires().reaches(strand->node, strand->host))
      return acknowledge(strand, kPullAgainAfter, place);
    strand->acknowledged = std::max(strand->acknowledged, place);
    strand->answered.notify_all();
  });
}

// A reset is sent once. Those that later bytes bring are not signed, and so are dropped.
void Tripwires::cut(const std::shared_ptr<Strand>& strand) {
  if (std::exchange(strand->is_cut, true)) return;
  strand->ended.notify_all();
  if (!strand->node.powered() || world_.random().chance(reset_loss)) return;
  world_.after(world_.wires().delay(strand->node, strand->host), [this, strand] {
    if (proxied.contains(&strand->host) || !world_.wires().reaches(strand->node, strand->host))
      return;
    strand->is_known_cut = true;
    strand->answered.notify_all();
  });
}

std::vector<std::shared_ptr<Tripwires::Strand>> Tripwires::all() const {
  std::vector<std::shared_ptr<Strand>> found;
  for (const std::weak_ptr<Strand>& known : strands_) {
    if (std::shared_ptr<Strand> strand = known.lock()) found.push_back(std::move(strand));
  }
  return found;
}

}  // namespace millpond::sim
