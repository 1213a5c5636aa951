// Work on the bucket that one manager does again and again.
#pragma once

#include "manager/role/service.h"

namespace millpond::offsite {

// Runs `chore` every few seconds while this manager leads `work`. A chore may list the whole
// bucket, so it gets a small part of the time. `failure` is for the log.
Task<> repeat_chore(manager::ServiceParts& parts, uint64_t work, const char* failure,
                    std::function<Task<>()> chore);

// Makes that the record, unless it is. It gives way to another writer.
template <class Record>
Task<> publish(meta::Client meta, meta::Key<Record> key, Record record) {
  meta::Reader reader(meta);
  const auto [stored, revision] = (co_await reader.get(key)).value_or(meta::Versioned<Record>());
  if (stored.SerializeAsString() == record.SerializeAsString()) co_return;
  meta::Transaction transaction(meta);
  transaction.expect(key, revision);
  record.ByteSizeLong() == 0 ? transaction.erase(key) : transaction.put(key, record);
  co_await transaction.commit();
}

}  // namespace millpond::offsite
