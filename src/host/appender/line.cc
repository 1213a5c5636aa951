#include "host/appender/line.h"

namespace millpond::appender {
namespace {

constexpr Duration kAppendTimeout = 3s;

}  // namespace

Line::Line(rpc::Network& network, const SessionId& session, Ticks ticks, Events events)
    : network_(network),
      session_(session),
      ticks_(ticks),
      events_(std::move(events)),
      tasks_(env()) {
  router_.on(log::kAcks, [this](const auto& /*from*/, const Bytes& acks) { on_acks(acks); });
  router_.on(log::kDestageWanted, [this](const auto& /*from*/, const pb::DestageWanted& wanted) {
    for (const DiskId disk : wanted.disks()) events_.destage_wanted(disk);
  });
  tasks_.spawn(keep_connected());
}

Line::~Line() {
  if (connection_) connection_->close();
}

void Line::append(ByteSpan preamble, const Bytes& rest, size_t records) {
  const Time now = env().now();
  if (unanswered_.empty()) progress_ = now;
  unanswered_.insert(unanswered_.end(), records, now);
  const auto header = load<log::RecordHeader>(preamble.subspan(log::kBootIdBytes));
  connection_->vouch(log::right_to(header.disk, log::term_of(header.epoch)));
  connection_->notify_bytes(records == 1 ? log::kAppend.id : log::kAppendRun.id, preamble, {rest});
}

void Line::tell_of_manager(Time heard) {
  if (std::exchange(told_of_manager_, heard) != heard) say_still_here(/*heard_manager=*/true);
}

void Line::say_still_here(bool heard_manager) {
  pb::StillHere here;
  here.set_session(session_);
  here.set_heard_manager(heard_manager);
  connection_->notify(log::kStillHere, here);
}

void Line::release(const pb::Release& release) {
  if (!connected()) return;
  connection_->vouch(log::right_to(release.disk(), release.term()));
  connection_->notify(log::kRelease, release);
}

Task<> Line::keep_connected() {
  for (;;) {
    co_await attempt(watch_connection());
    if (connection_) set_connection(nullptr);
    co_await env().sleep(kReconnectPause);
  }
}

Task<> Line::watch_connection() {
  const std::string address = events_.address();
  set_connection(co_await network_.connect(address, &router_));
  // If the log has moved, what answers here may be another drive of its machine.
  while (connected() && !is_silent(env().now(), kAppendTimeout) && address == events_.address()) {
    if (!unanswered_.empty()) say_still_here(/*heard_manager=*/false);
    co_await env().sleep_until(ticks_.next(env().now(), kRenewEvery));
  }
}

void Line::set_connection(std::shared_ptr<rpc::Connection> connection) {
  if (connection_) connection_->close();
  connection_ = std::move(connection);
  unanswered_.clear();
  told_of_manager_.reset();
  events_.reconnected();
}

void Line::on_acks(const Bytes& message) {
  progress_ = env().now();
  for (const log::Ack& ack : log::decode_acks(message)) {
    if (!unanswered_.empty()) {
      stalls_.note_answer(unanswered_.front(), progress_);
      unanswered_.pop_front();
    }
    events_.answered(ack, progress_);
  }
}

}  // namespace millpond::appender
