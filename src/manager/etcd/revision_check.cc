#include "manager/etcd/revision_check.h"

#include <absl/strings/escaping.h>

#include "runtime/base/pieces.h"

namespace millpond::etcd {
namespace {

constexpr size_t kEntriesAskedAtOnce = 32;

size_t fingerprint_of(const pb::Entry& entry) {
  return fingerprint(entry.key(), entry.value(), entry.revision());
}

bool has_entry(const pb::ReadReply& reply, const pb::Entry& entry) {
  const auto& found = reply.results(0).entries();
  return !found.empty() && fingerprint_of(found[0]) == fingerprint_of(entry);
}

}  // namespace

void RevisionCheck::note(const CommitBatch& batch, const Answer<pb::CommitReply>& answer) {
  for (size_t i = 0; sound_ && i < answer.replies.size(); ++i) {
    if (!answer.replies[i].applied()) continue;
    for (const pb::Entry& put : batch.requests()[i].puts()) {
      sound_->insert(fingerprint(put.key(), put.value(), answer.revision));
    }
  }
}

Task<> RevisionCheck::confirm(const Answer<pb::ReadReply>& answer, Duration timeout) {
  if (!sound_) co_return;
  std::vector<const pb::Entry*> unknown;
  for (const pb::ReadReply& reply : answer.replies) {
    for (const pb::RangeResult& result : reply.results()) {
      for (const pb::Entry& entry : result.entries()) {
        if (!sound_->contains(fingerprint_of(entry))) unknown.push_back(&entry);
      }
    }
  }
  for (const auto some : in_pieces(unknown, kEntriesAskedAtOnce)) co_await ask_index(some, timeout);
}

Task<> RevisionCheck::ask_index(std::span<const pb::Entry* const> entries, Duration timeout) {
  const auto reads = std::make_shared<ReadBatch>();
  for (const pb::Entry* entry : entries) {
    for (const Revision revision : {entry->revision() - 1, entry->revision()}) {
      pb::ReadRequest read;
      read.add_ranges()->set_begin(entry->key());
      read.set_revision(revision);
      if (!reads->try_add(read)) throw Error(Code::kStale, "the keys are too long");
    }
  }
  const auto answer = co_await send<ReadBatch>(env_, gateway_, options_.prefix, reads, timeout);
  for (size_t i = 0; i < entries.size(); ++i) {
    const pb::Entry& entry = *entries[i];
    if (has_entry(answer.replies[2 * i], entry) || !has_entry(answer.replies[2 * i + 1], entry)) {
      throw Error(Code::kDamaged, "the revision of the record {:.120} is damaged in etcd",
                  absl::CHexEscape(entry.key()));
    }
    if (sound_) sound_->insert(fingerprint_of(entry));
  }
}

}  // namespace millpond::etcd
