#include "manager/etcd/transactions.h"

#include <algorithm>

#include "manager/etcd/kv.pb.h"
#include "protocol/meta/store.h"

namespace millpond::etcd {

namespace {

// A nested transaction may have as many operations as its parent has left over.
constexpr int kEtcdOperations = 128;
static_assert(meta::kMaxOperations < kEtcdOperations);
// etcd refuses a request of 1.5 MiB. A batch stays well below, so that it is answered quickly.
constexpr size_t kMaxRequestBytes = kMiB;
constexpr size_t kBatchBytes = 256 * kKiB;
// A message larger than this, about 100 us of work, is left to another thread.
constexpr size_t kInlineBytes = 64 * kKiB;

template <class Work>
Task<std::invoke_result_t<Work>> work_on(Env& env, size_t bytes, Work work) {
  if (bytes <= kInlineBytes) co_return work();
  co_return co_await compute(env, std::move(work));
}

void check_size(const google::protobuf::MessageLite& request, int operations) {
  if (operations > meta::kMaxOperations || request.ByteSizeLong() > kMaxRequestBytes) {
    throw Error(Code::kInvalid, "a metadata request of {} operations and {} bytes is too large",
                operations, request.ByteSizeLong());
  }
}

int width_of(const pb::CommitRequest& request) {
  return std::max(request.compares_size(), request.puts_size() + request.erases_size());
}

std::vector<std::string> keys_written_by(const pb::CommitRequest& request) {
  std::vector<std::string> keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) keys.push_back(put.key());
  return keys;
}

// `fill(verdict, answer)` adds the replies.
template <class Reply, class Fill>
Answer<Reply> decode_answer(const std::string& bytes, size_t operations, Fill fill) {
  wire::Verdict verdict;
  if (!verdict.ParseFromString(bytes) || !verdict.has_header() ||
      std::cmp_not_equal(verdict.outcomes_size(), operations)) {
    throw Error(Code::kUnavailable, "etcd's answer is malformed");
  }
  Answer<Reply> answer{.cluster = verdict.header().cluster(),
                       .member = verdict.header().member(),
                       .term = verdict.header().term(),
                       .revision = verdict.header().revision()};
  fill(verdict, answer);
  return answer;
}

void decode_range(wire::Outcome& outcome, size_t prefix_size, pb::RangeResult& result) {
  if (!outcome.has_range()) throw Error(Code::kUnavailable, "etcd's answer lacks a range");
  wire::Found& found = *outcome.mutable_range();
  result.set_more(found.more());
  result.set_count(found.count());
  for (wire::Pair& pair : *found.mutable_pairs()) {
    pb::Entry& entry = *result.add_entries();
    entry.set_key(std::move(pair.mutable_key()->erase(0, prefix_size)));
    entry.set_value(std::move(*pair.mutable_value()));
    entry.set_revision(pair.last_change());
  }
}

// To erase what is absent is no change, and makes no revision.
bool made_changes(const wire::Outcome& commit) {
  return std::ranges::any_of(commit.nested().outcomes(), [](const wire::Outcome& operation) {
    return operation.has_put() || operation.erase().count() != 0;
  });
}

void encode_commit(const std::string& prefix, const pb::CommitRequest& request,
                   wire::Transaction& transaction) {
  for (const pb::Compare& compare : request.compares()) {
    wire::Condition& condition = *transaction.add_conditions();
    condition.set_target(wire::Condition::LAST_CHANGE);
    condition.set_key(prefix + compare.key());
    condition.set_last_change(compare.revision());
  }
  for (const pb::Entry& entry : request.puts()) {
    wire::Put& put = *transaction.add_operations()->mutable_put();
    put.set_key(prefix + entry.key());
    put.set_value(entry.value());
  }
  for (const std::string& key : request.erases()) {
    transaction.add_operations()->mutable_erase()->set_key(prefix + key);
  }
}

}  // namespace

void ReadBatch::check(const Request& request) { check_size(request, request.ranges_size()); }

bool ReadBatch::try_add(Request& request) {
  const int ranges = ranges_ + std::max(request.ranges_size(), 1);
  const size_t bytes = bytes_ + request.ByteSizeLong();
  if (!requests_.empty() && (ranges > kEtcdOperations || bytes > kBatchBytes)) return false;
  ranges_ = ranges;
  bytes_ = bytes;
  requests_.push_back(std::move(request));
  return true;
}

bool ReadBatch::reads_latest() const {
  return std::ranges::count(requests_, 0, &Request::revision) != 0;
}

ReadBatch ReadBatch::at(Revision revision) const {
  ReadBatch batch = *this;
  for (Request& request : batch.requests_) {
    if (request.revision() == 0) request.set_revision(revision);
  }
  return batch;
}

ReadBatch ReadBatch::with_unchanged() const {
  ReadBatch batch = *this;
  for (Request& request : batch.requests_) {
    for (pb::KeyRange& range : *request.mutable_ranges()) {
      if (range.limit() == 0) range.clear_changed_after();
    }
  }
  return batch;
}

void ReadBatch::drop_unchanged(Answer<Reply>& answer) const {
  for (size_t i = 0; i < requests_.size(); ++i) {
    for (int j = 0; j < requests_[i].ranges_size(); ++j) {
      auto& entries = *answer.replies[i].mutable_results(j)->mutable_entries();
      const Revision after = requests_[i].ranges(j).changed_after();
      const auto is_old = [after](const pb::Entry& entry) { return entry.revision() <= after; };
      entries.erase(std::remove_if(entries.begin(), entries.end(), is_old), entries.end());
    }
  }
}

std::string ReadBatch::encode(const std::string& prefix) const {
  wire::Transaction transaction;
  for (const Request& request : requests_) {
    const auto add = [&](const pb::KeyRange& wanted) {
      wire::Range& range = *transaction.add_operations()->mutable_range();
      range.set_key(prefix + wanted.begin());
      if (!wanted.end().empty()) range.set_end(prefix + wanted.end());
      range.set_limit(wanted.limit());
      if (wanted.changed_after() != 0) range.set_least_change(wanted.changed_after() + 1);
      range.set_revision(request.revision());
    };
    std::ranges::for_each(request.ranges(), add);
    // Any member would answer an empty transaction, from however old a state.
    if (request.ranges().empty()) add({});
  }
  return transaction.SerializeAsString();
}

Answer<pb::ReadReply> ReadBatch::decode(const std::string& prefix, const std::string& bytes) const {
  return decode_answer<Reply>(bytes, ranges_, [&](wire::Verdict& verdict, Answer<Reply>& answer) {
    int next = 0;
    for (const Request& request : requests_) {
      Reply& reply = answer.replies.emplace_back();
      reply.set_revision(request.revision() != 0 ? request.revision() : answer.revision);
      for (int i = 0; i < request.ranges_size(); ++i) {
        decode_range(*verdict.mutable_outcomes(next++), prefix.size(), *reply.add_results());
      }
      if (request.ranges().empty()) ++next;
    }
  });
}

void CommitBatch::check(const Request& request) {
  check_size(request, width_of(request));
  std::vector<std::string> keys = keys_written_by(request);
  std::ranges::sort(keys);
  if (const auto twice = std::ranges::adjacent_find(keys); twice != keys.end()) {
    throw Error(Code::kInvalid, "a commit changes {} twice", *twice);
  }
}

bool CommitBatch::try_add(Request& request) {
  const int widest = std::max(widest_, width_of(request));
  if (std::ssize(requests_) + 1 + widest > kEtcdOperations) return false;
  const size_t bytes = bytes_ + request.ByteSizeLong();
  if (!requests_.empty() && bytes > kBatchBytes) return false;
  for (const pb::Compare& compare : request.compares()) {
    if (written_.contains(compare.key())) return false;
  }
  const std::vector<std::string> writes = keys_written_by(request);
  for (const std::string& key : writes) {
    if (written_.contains(key) || compared_.contains(key)) return false;
  }

  for (const pb::Compare& compare : request.compares()) compared_.insert(compare.key());
  written_.insert(writes.begin(), writes.end());
  widest_ = widest;
  bytes_ = bytes;
  requests_.push_back(std::move(request));
  return true;
}

ReadBatch CommitBatch::effects() const {
  ReadBatch reads;
  for (const Request& request : requests_) {
    pb::ReadRequest read;
    if (!request.puts().empty()) {
      read.add_ranges()->set_begin(request.puts(0).key());
    } else if (!request.erases().empty()) {
      read.add_ranges()->set_begin(request.erases(0));
    } else if (!request.compares().empty()) {
      read.add_ranges()->set_begin(request.compares(0).key());
    }
    reads.try_add(read);
  }
  return reads;
}

pb::ReadRequest compared_by(const pb::CommitRequest& commit, Revision revision) {
  pb::ReadRequest read;
  read.set_revision(revision);
  for (const pb::Compare& compare : commit.compares()) read.add_ranges()->set_begin(compare.key());
  return read;
}

std::string CommitBatch::encode(const std::string& prefix) const {
  wire::Transaction transaction;
  for (const Request& request : requests_) {
    encode_commit(prefix, request, *transaction.add_operations()->mutable_nested());
  }
  return transaction.SerializeAsString();
}

Answer<pb::CommitReply> CommitBatch::decode(const std::string& /*prefix*/,
                                            const std::string& bytes) const {
  const auto fill = [](const wire::Verdict& verdict, Answer<Reply>& answer) {
    const auto makers = std::ranges::count_if(verdict.outcomes(), made_changes);
    for (const wire::Outcome& outcome : verdict.outcomes()) {
      if (!outcome.has_nested()) throw Error(Code::kUnavailable, "etcd's answer lacks a commit");
      Reply& reply = answer.replies.emplace_back();
      reply.set_applied(outcome.nested().succeeded());
      reply.set_revision(answer.revision);
      if (made_changes(outcome)) reply.set_makers(makers);
    }
  };
  return decode_answer<Reply>(bytes, requests_.size(), fill);
}

template <class Batch>
Task<Answer<typename Batch::Reply>> send(Env& env, Gateway& gateway, std::string prefix,
                                         std::shared_ptr<const Batch> batch, Duration timeout) {
  std::string text =
      co_await work_on(env, batch->bytes(), [batch, prefix] { return batch->encode(prefix); });
  size_t place = 0;
  text = co_await gateway.call("KV/Txn", std::move(text), timeout, Batch::kSending, &place);
  const size_t size = text.size();
  Answer<typename Batch::Reply> answer = co_await work_on(
      env, size, [batch, prefix, text = std::move(text)] { return batch->decode(prefix, text); });
  answer.place = place;
  co_return answer;
}
template Task<Answer<pb::ReadReply>> send(Env&, Gateway&, std::string,
                                          std::shared_ptr<const ReadBatch>, Duration);
template Task<Answer<pb::CommitReply>> send(Env&, Gateway&, std::string,
                                            std::shared_ptr<const CommitBatch>, Duration);

Task<Answer<pb::CommitReply>> send_nothing(Gateway& gateway, Duration timeout) {
  CommitBatch batch;
  pb::CommitRequest nothing;
  batch.try_add(nothing);
  co_return batch.decode(
      {}, co_await gateway.call("KV/Txn", batch.encode({}), timeout, Sending::kRepeatable));
}

Task<Revision> commit_nothing(Gateway& gateway, Duration timeout) {
  co_return (co_await send_nothing(gateway, timeout)).revision;
}

}  // namespace millpond::etcd
