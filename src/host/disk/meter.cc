#include "host/disk/meter.h"

namespace millpond::disk {
namespace {

constexpr Duration kNoticeableWait = 1ms;

}  // namespace

pb::Latencies latencies_of(const Histogram& times, Duration total) {
  pb::Latencies latencies;
  latencies.mutable_counts()->Add(times.counts().begin(), times.counts().end());
  latencies.set_total_ns(total.count());
  return latencies;
}

pb::Requests Traffic::figures() const {
  pb::Requests requests;
  *requests.mutable_latency() = latencies_of(latencies, total);
  requests.set_bytes(bytes);
  requests.set_failed(failed);
  requests.set_held(held);
  requests.set_in_flight(begun - failed - latencies.count());
  return requests;
}

void Meter::Request::note_admitted() {
  if (held_ || meter_.clock_.now() - began_ <= kNoticeableWait) return;
  held_ = true;
  ++traffic_.held;
  ++meter_.held_;
}

void Meter::Request::finish(uint64_t bytes, Time now) {
  const Duration took = now - began_;
  finished_ = true;
  traffic_.latencies.record(took);
  traffic_.total += took;
  traffic_.bytes += bytes;
  ++count_;
  meter_.total_ += took;
  meter_.bytes_ += bytes;
  const bool write = &traffic_ == &meter_.host_writes_;
  if (write) meter_.written_bytes_ += bytes;
  if (meter_.slow_ != nullptr) meter_.slow_->note(meter_.disk_, write, bytes, began_, now);
}

void Meter::go_on_from(const pb::DiskFigures& figures) {
  reads_ = figures.reads();
  writes_ = figures.writes();
  bytes_ = figures.bytes();
  written_bytes_ = figures.written_bytes();
  total_ = Duration(figures.total_ns());
  held_ = figures.held();
}

pb::DiskFigures Meter::figures() const {
  pb::DiskFigures figures;
  figures.set_id(disk_.id());
  figures.set_term(disk_.term());
  figures.set_name(disk_.name());
  figures.set_reads(reads_);
  figures.set_writes(writes_);
  figures.set_bytes(bytes_);
  figures.set_written_bytes(written_bytes_);
  figures.set_total_ns(total_.count());
  figures.set_held(held_);
  return figures;
}

}  // namespace millpond::disk
