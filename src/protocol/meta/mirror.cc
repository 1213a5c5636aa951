#include "protocol/meta/mirror.h"

#include <algorithm>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::meta {
namespace {

using Pages = std::vector<std::shared_ptr<Page>>;

constexpr uint32_t kPageEntries = 500;
constexpr size_t kParallelScans = 8;

Task<Pages> read_pages(Reader& reader, pb::KeyRange rest) {
  Pages pages;
  while (rest.begin() != rest.end()) {
    pages.push_back(std::make_shared<Page>(co_await read_page(reader, rest)));
  }
  co_return pages;
}

Task<Pages> refresh_page(Reader& reader, std::shared_ptr<Page> old) {
  if (reader.revision() == old->revision) co_return Pages{old};
  pb::ReadRequest request;
  (*request.add_ranges() = old->range).set_changed_after(old->revision);
  pb::ReadReply reply = co_await reader.read(std::move(request));
  pb::RangeResult& changes = *reply.mutable_results(0);

  auto page = std::make_shared<Page>(Page{.range = old->range, .revision = reader.revision()});
  // Of two entries with one key, this keeps the first range's.
  std::ranges::set_union(changes.entries(), old->entries, std::back_inserter(page->entries), {},
                         &pb::Entry::key, &pb::Entry::key);
  // A page from after the reader's revision is cut down to what it shares with that one.
  std::erase_if(page->entries,
                [&](const pb::Entry& each) { return each.revision() > page->revision; });
  if (page->entries.size() == changes.count() && page->entries.size() <= size_t{2} * kPageEntries) {
    co_return Pages{std::move(page)};
  }
  probe("meta.page_read_again");
  co_return co_await read_pages(reader, old->range);
}

Task<Pages> concatenate(Scheduler& scheduler, std::vector<Task<Pages>> parts) {
  Pages all;
  for (const Pages& part : co_await gather(scheduler, std::move(parts), kParallelScans)) {
    all.insert(all.end(), part.begin(), part.end());
  }
  co_return all;
}

}  // namespace

Task<Page> read_page(Reader& reader, pb::KeyRange& rest) {
  pb::ReadRequest request;
  (*request.add_ranges() = rest).set_limit(kPageEntries);
  pb::ReadReply reply = co_await reader.read(std::move(request));
  auto& entries = *reply.mutable_results(0)->mutable_entries();
  Page page{.range = rest, .revision = reader.revision()};
  if (reply.results(0).more() && !entries.empty())
    page.range.set_end(entries.rbegin()->key() + '\0');
  page.entries.assign(std::make_move_iterator(entries.begin()),
                      std::make_move_iterator(entries.end()));
  rest.set_begin(page.range.end());
  co_return page;
}

// These grow with the number of disks, and their keys go on with a random id.
bool Mirror::keeps(const std::string& prefix) {
  return prefix == disks().text || prefix == layers().text || prefix == all_snapshots().text;
}

Task<> Mirror::scan(Reader& reader, std::string prefix,
                    const std::function<void(const pb::Entry&)>& visit) {
  const uint64_t clearings = clearings_;
  const auto kept = listings_.find(prefix);
  const Pages pages =
      co_await (kept == listings_.end() ? load(reader, prefix) : refresh(reader, kept->second));

  size_t entries = 0;
  for (const auto& page : pages) entries += page->entries.size();
  // Pages never merge, so a listing that has shrunk is dropped, and paged afresh next time.
  if (pages.size() == 1 || entries < pages.size() * kPageEntries / 32) {
    listings_.erase(prefix);
  } else if (clearings == clearings_) {
    Pages& latest = listings_[prefix];
    if (latest.empty() || latest.front()->revision < reader.revision()) latest = pages;
  }
  for (const auto& page : pages) {
    for (const pb::Entry& entry : page->entries) visit(entry);
    if (page != pages.back()) co_await scheduler_.sleep(0ns);  // heartbeats must not wait
  }
}

void Mirror::clear() {
  listings_.clear();
  ++clearings_;
}

// For each page, etcd walks its index to the end of the range. So after the first the range is cut
// at each hexadecimal digit, which also lets the parts be read side by side.
Task<Pages> Mirror::load(Reader& reader, std::string prefix) {
  pb::KeyRange rest = prefix_range(prefix);
  auto first = std::make_shared<Page>(co_await read_page(reader, rest));
  std::vector<Task<Pages>> parts;
  for (const char digit : std::string_view("123456789abcdef\xff")) {
    if (prefix + digit <= rest.begin()) continue;
    pb::KeyRange part = rest;
    part.set_end(prefix + digit);
    rest.set_begin(part.end());
    parts.push_back(read_pages(reader, std::move(part)));
  }
  Pages pages = co_await concatenate(scheduler_, std::move(parts));
  pages.insert(pages.begin(), std::move(first));
  co_return pages;
}

Task<Pages> Mirror::refresh(Reader& reader, Pages pages) {
  // Any read fixes the revision, which the pages' reads then share.
  if (reader.revision() == 0) co_await reader.get(cluster_key());
  std::vector<Task<Pages>> parts;
  parts.reserve(pages.size());
  for (const auto& page : pages) parts.push_back(refresh_page(reader, page));
  co_return co_await concatenate(scheduler_, std::move(parts));
}

}  // namespace millpond::meta
