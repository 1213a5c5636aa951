#include "protocol/images/catalogue.h"

#include <algorithm>
#include <iterator>

#include "runtime/base/probe.h"

namespace millpond::images {
namespace {

pb::ReadRequest changes_after(Revision revision) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(meta::cluster_key().text);
  (*request.add_ranges() = meta::prefix_range(records().text)).set_changed_after(revision);
  return request;
}

}  // namespace

Task<> Catalogue::update(meta::Reader& reader) {
  if (revision() != 0) {
    pb::ReadReply changes = co_await reader.read(changes_after(revision()));
    if (take_changes(changes)) co_return;
    probe("images.catalogue_read_again");
  }
  whole_ = co_await reader.read(changes_after(0));
}

// The old entries with the changes hold every key that is there, so if the counts agree they hold
// no other. A store that has gone back has a lower revision, or has rewritten the cluster's record.
bool Catalogue::take_changes(pb::ReadReply& changes) {
  if (changes.revision() < revision() ||
      changes.results(0).SerializeAsString() != whole_.results(0).SerializeAsString()) {
    return false;
  }
  pb::RangeResult& changed = *changes.mutable_results(1);
  const auto is_new = [&](const pb::Entry& entry) {
    return !std::ranges::binary_search(entries(), entry.key(), {}, &pb::Entry::key);
  };
  const auto added = std::ranges::count_if(changed.entries(), is_new);
  if (std::cmp_not_equal(entries().size() + added, changed.count())) return false;

  auto& kept = *whole_.mutable_results(1)->mutable_entries();
  for (pb::Entry& entry : *changed.mutable_entries()) {
    const auto place = std::ranges::lower_bound(kept, entry.key(), {}, &pb::Entry::key);
    const auto index = place - kept.begin();
    if (place == kept.end() || place->key() != entry.key()) {
      kept.Add();
      std::rotate(kept.pointer_begin() + index, kept.pointer_end() - 1, kept.pointer_end());
    }
    *(kept.begin() + index) = std::move(entry);
  }
  whole_.set_revision(changes.revision());
  whole_.set_went_back(changes.went_back());
  return true;
}

bool Catalogue::is_update(const pb::ReadRequest& request) {
  if (request.revision() != 0 || request.ranges_size() != 2) return false;
  const auto is_same = [](const pb::KeyRange& a, const pb::KeyRange& b) {
    return a.begin() == b.begin() && a.end() == b.end() && a.limit() == b.limit();
  };
  return std::ranges::equal(request.ranges(), changes_after(0).ranges(), is_same);
}

pb::ReadReply Catalogue::answer(const pb::ReadRequest& request) const {
  pb::ReadReply reply;
  reply.set_revision(revision());
  reply.set_store_id(whole_.store_id());
  reply.set_went_back(whole_.went_back());
  *reply.add_results() = whole_.results(0);
  pb::RangeResult& changed = *reply.add_results();
  changed.set_count(entries().size());
  for (const pb::Entry& entry : entries()) {
    if (entry.revision() > request.ranges(1).changed_after()) *changed.add_entries() = entry;
  }
  return reply;
}

const pb::Entry* Catalogue::cluster() const {
  const auto& found = whole_.results(0).entries();
  return found.empty() ? nullptr : &found[0];
}

}  // namespace millpond::images
