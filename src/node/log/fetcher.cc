#include "node/log/fetcher.h"

#include "node/log/reader.h"
#include "protocol/log/protocol.h"

namespace millpond::logstore {

Task<Rope> Fetcher::fetch(pb::FetchRequest request) {
  std::vector<Listing> wanted;
  uint64_t data_bytes = 0;
  for (const pb::RecordName& name : request.records()) {
    const Entry* entry = index_.find(request.disk(), name.epoch(), name.seq());
    if (entry == nullptr) continue;
    wanted.push_back({request.disk(), name.epoch(), *entry});
    // A host may count pieces by their own size, with no padding, or by the guest's.
    data_bytes += entry->pieces && !entry->lost
                      ? std::min(entry->length, entry->data_bytes() - kSectorBytes + 1)
                      : entry->guest_bytes();
  }
  if (data_bytes > log::kMaxFetchBytes ||
      wanted.size() > log::kMaxFetchBytes / sizeof(log::RecordHeader)) {
    throw Error(Code::kInvalid, "a fetch may ask for {} MiB at most", log::kMaxFetchBytes / kMiB);
  }
  const Semaphore::Permit memory = co_await memory_.acquire(data_bytes);
  const Found found = co_await read_records(env_, device_, index_, std::move(wanted));
  // A record that is left out of the answer is taken to be lost here.
  if (found.any_unreadable) throw Error(Code::kIo, "a part of the log cannot be read");
  Rope reply;
  for (const Stored& record : found.records) {
    if (record.listing.entry.lost) continue;
    reply.push_back(Bytes::copy(bytes_of(record.listing.header())));
    if (!record.data.empty()) reply.push_back(checked_data(record.listing.entry, record.data));
  }
  co_return reply;
}

}  // namespace millpond::logstore
