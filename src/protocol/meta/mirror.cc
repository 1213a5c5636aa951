#include "protocol/meta/mirror.h"

#include <algorithm>
#include <span>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::meta {
namespace {

using Shared = std::shared_ptr<const pb::Entry>;
using Pages = std::vector<std::shared_ptr<const Page>>;

constexpr uint32_t kPageEntries = 500;
constexpr size_t kParallelScans = 8;

Task<Pages> read_pages(Reader& reader, pb::KeyRange rest) {
  Pages pages;
  while (rest.begin() != rest.end()) {
    pages.push_back(std::make_shared<Page>(co_await read_page(reader, rest)));
  }
  co_return pages;
}

const std::string& key_of(const Shared& entry) { return entry->key(); }

std::vector<Shared> share(google::protobuf::RepeatedPtrField<pb::Entry>& entries) {
  std::vector<Shared> shared;
  shared.reserve(entries.size());
  for (pb::Entry& entry : entries) shared.push_back(std::make_shared<pb::Entry>(std::move(entry)));
  return shared;
}

Task<Pages> refresh_page(Reader& reader, std::shared_ptr<const Page> old, Revision read_at) {
  pb::ReadRequest request;
  (*request.add_ranges() = old->range).set_changed_after(read_at);
  pb::ReadReply reply = co_await reader.read(std::move(request));
  pb::RangeResult& changes = *reply.mutable_results(0);

  auto page = std::make_shared<Page>(Page{.range = old->range});
  // Of two entries with one key, this keeps the first range's.
  std::ranges::set_union(share(*changes.mutable_entries()), old->entries,
                         std::back_inserter(page->entries), {}, key_of, key_of);
  // A page from after the reader's revision is cut down to what it shares with that one.
  std::erase_if(page->entries,
                [&](const Shared& each) { return each->revision() > reader.revision(); });
  if (page->entries.size() == changes.count() && page->entries.size() <= size_t{2} * kPageEntries) {
    co_return Pages{std::move(page)};
  }
  probe("meta.page_read_again");
  co_return co_await read_pages(reader, old->range);
}

// Appends `old` with those keys changed: as several pages, if it has grown too long.
void patch(const Page& old, std::span<const std::string> keys,
           std::span<std::optional<pb::Entry>> found, Pages& pages) {
  Page page{.range = old.range};
  auto kept = old.entries.begin();
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto place = std::ranges::lower_bound(kept, old.entries.end(), keys[i], {}, key_of);
    page.entries.insert(page.entries.end(), kept, place);
    kept = place + (place != old.entries.end() && key_of(*place) == keys[i] ? 1 : 0);
    if (found[i]) page.entries.push_back(std::make_shared<pb::Entry>(std::move(*found[i])));
  }
  page.entries.insert(page.entries.end(), kept, old.entries.end());

  std::span<const Shared> rest = page.entries;
  for (; rest.size() > size_t{2} * kPageEntries; rest = rest.subspan(kPageEntries)) {
    Page front{.range = page.range, .entries = {rest.begin(), rest.begin() + kPageEntries}};
    front.range.set_end(key_of(rest[kPageEntries]));
    page.range.set_begin(front.range.end());
    pages.push_back(std::make_shared<Page>(std::move(front)));
  }
  page.entries.erase(page.entries.begin(), page.entries.end() - std::ssize(rest));
  pages.push_back(std::make_shared<Page>(std::move(page)));
}

Task<Pages> read_changed(Reader& reader, Pages old, Store::Keys keys) {
  std::vector<std::optional<pb::Entry>> found = co_await reader.get_entries(keys);
  Pages pages;
  size_t first = 0;
  for (const auto& page : old) {
    const size_t end = std::ranges::lower_bound(keys, page->range.end()) - keys.begin();
    if (end == first) {
      pages.push_back(page);
    } else {
      patch(*page, std::span(keys).subspan(first, end - first),
            std::span(found).subspan(first, end - first), pages);
    }
    first = end;
  }
  co_return pages;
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
  Page page{.range = rest};
  if (reply.results(0).more() && !entries.empty())
    page.range.set_end(entries.rbegin()->key() + '\0');
  page.entries = share(entries);
  rest.set_begin(page.range.end());
  co_return page;
}

// These grow with the number of disks, and their keys go on with a random id.
bool Mirror::keeps(const std::string& prefix) {
  return prefix == disks().text || prefix == layers().text || prefix == all_snapshots().text;
}

Task<Pages> Mirror::pages_of(Reader& reader, std::string prefix) {
  const uint64_t clearings = clearings_;
  const Bookmark at = co_await reader.bookmark();
  const auto kept = listings_.find(prefix);
  const Pages pages = co_await (kept == listings_.end() ? load(reader, prefix)
                                                        : refresh(reader, prefix, kept->second));
  size_t entries = 0;
  for (const auto& page : pages) entries += page->entries.size();
  // Pages never merge, so a listing that has shrunk is dropped, and paged afresh next time.
  if (entries < (pages.size() - 1) * kPageEntries / 32) {
    listings_.erase(prefix);
  } else if (clearings == clearings_ && listings_[prefix].at.revision < at.revision) {
    listings_[prefix] = {at, pages};
  }
  co_return pages;
}

Task<> Mirror::scan(Reader& reader, std::string prefix,
                    const std::function<void(const pb::Entry&)>& visit) {
  probe("meta.mirror_scanned");
  const Pages pages = co_await pages_of(reader, std::move(prefix));
  for (const auto& page : pages) {
    for (const Shared& entry : page->entries) visit(*entry);
    if (page != pages.back()) co_await scheduler_.sleep(0ns);  // heartbeats must not wait
  }
}

Task<std::vector<std::optional<pb::Entry>>> Mirror::get(Reader& reader, std::string prefix,
                                                        const Store::Keys& keys) {
  const Pages pages = co_await pages_of(reader, std::move(prefix));
  const auto end_of = [](const auto& page) -> const std::string& { return page->range.end(); };
  std::vector<std::optional<pb::Entry>> found;
  found.reserve(keys.size());
  for (const std::string& key : keys) {
    const auto& entries = (*std::ranges::upper_bound(pages, key, {}, end_of))->entries;
    const auto place = std::ranges::lower_bound(entries, key, {}, key_of);
    found.emplace_back();
    if (place != entries.end() && key_of(*place) == key) found.back() = **place;
  }
  co_return found;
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

Task<Pages> Mirror::refresh(Reader& reader, std::string prefix, Listing old) {
  if (reader.revision() == old.at.revision) co_return std::move(old.pages);
  if (auto keys = co_await reader.changed_keys(std::move(prefix), old.at)) {
    co_return co_await read_changed(reader, std::move(old.pages), std::move(*keys));
  }
  std::vector<Task<Pages>> parts;
  parts.reserve(old.pages.size());
  for (const auto& page : old.pages) parts.push_back(refresh_page(reader, page, old.at.revision));
  co_return co_await concatenate(scheduler_, std::move(parts));
}

}  // namespace millpond::meta
