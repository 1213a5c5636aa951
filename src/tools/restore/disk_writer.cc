#include "tools/restore/disk_writer.h"

#include <utility>

namespace millpond::restore {
namespace {

constexpr uint64_t kBatchBytes = 4 * kMiB;
constexpr size_t kBatchChanges = 128;

}  // namespace

void DiskWriter::write(uint64_t offset, const Bytes& data) {
  std::unique_lock lock(mutex_);
  for (uint64_t done = 0; done < data.size(); done += backup::kMaxDataBytes) {
    const uint64_t length = std::min(data.size() - done, backup::kMaxDataBytes);
    batch_.push_back({offset + done, length, data.slice(done, length)});
  }
  batch_bytes_ += data.size();
  send_if_full(lock);
}

void DiskWriter::zero(uint64_t offset, uint64_t length) {
  std::unique_lock lock(mutex_);
  batch_.push_back({offset, length, {}});
  send_if_full(lock);
}

void DiskWriter::flush() {
  std::unique_lock lock(mutex_);
  if (!batch_.empty()) send(lock);
  batch_ended_.wait(
      lock, [&, last = batches_] { return in_flight_.empty() || *in_flight_.begin() > last; });
  if (failure_) throw Error(*failure_);
}

void DiskWriter::send_if_full(std::unique_lock<std::mutex>& lock) {
  if (batch_bytes_ >= kBatchBytes || batch_.size() >= kBatchChanges) send(lock);
}

void DiskWriter::send(std::unique_lock<std::mutex>& lock) {
  const std::vector<backup::Change> batch = std::exchange(batch_, {});
  batch_bytes_ = 0;
  const auto turn = in_flight_.insert(++batches_).first;
  std::unique_ptr<backup::Client> client;
  if (!idle_.empty()) {
    client = std::move(idle_.back());
    idle_.pop_back();
  }
  lock.unlock();
  try {
    if (!client) {
      const std::lock_guard one_at_a_time(connecting_);
      client = std::make_unique<backup::Client>(uri_, std::vector<std::string>{"base:allocation"});
      client->give_up_at(stop_);
    }
    client->write(batch);
    lock.lock();
    idle_.push_back(std::move(client));
  } catch (const Error& error) {
    lock.lock();
    if (!failure_) failure_ = error;
  }
  in_flight_.erase(turn);
  batch_ended_.notify_all();
  if (failure_) throw Error(*failure_);
}

}  // namespace millpond::restore
