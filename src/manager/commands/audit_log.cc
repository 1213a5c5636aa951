#include "manager/commands/audit_log.h"

#include <algorithm>
#include <set>
#include <span>

#include "protocol/meta/audit.h"
#include "protocol/meta/tenants.h"
#include "protocol/packing/compression.h"

namespace millpond::manager {
namespace {

constexpr uint64_t kPagesInQuery = 64;
constexpr uint32_t kEntriesInReply = 1000;
// A commit erases a page's entries, and puts the page and the head. It may need a ticket.
constexpr int kPagesDroppedAtOnce = meta::kMaxOperations - kAuditPageEntries - 3;

pb::AuditPage make_audit_page(std::span<const pb::Entry> stored, int64_t latest) {
  pb::AuditEntries all;
  std::set<uint32_t> tenants;
  for (const pb::Entry& each : stored) {
    pb::AuditEntry& entry = *all.add_entries();
    meta::decode_value(each, entry);
    latest = std::max(latest, entry.time());
    for (const auto& subject : entry.subjects()) {
      if (subject.has_tenant()) tenants.insert(subject.tenant());
    }
  }
  const std::string plain = all.SerializeAsString();
  std::vector<uint8_t> scratch(plain.size());
  const auto packed =
      packing::compress(bytes_in(plain), packing::Effort::kThorough, scratch.data());
  pb::AuditPage page;
  page.set_packed(packed.bytes.data(), packed.bytes.size());
  page.set_codec(static_cast<uint32_t>(packed.codec));
  page.set_plain_bytes(plain.size());
  page.mutable_tenants()->Assign(tenants.begin(), tenants.end());
  page.set_latest(latest);
  return page;
}

pb::AuditEntries entries_on(const pb::AuditPage& page) {
  std::vector<uint8_t> plain(page.plain_bytes());
  pb::AuditEntries all;
  if (!packing::decompress({static_cast<packing::Codec>(page.codec()), bytes_in(page.packed())},
                           plain) ||
      !all.ParseFromArray(plain.data(), static_cast<int>(plain.size()))) {
    throw Error(Code::kDamaged, "a page of the audit log is damaged");
  }
  return all;
}

Task<meta::Versioned<pb::AuditHead>> read_audit_head(meta::Reader& reader) {
  co_return (co_await reader.get(meta::audit_head())).value_or(meta::Versioned<pb::AuditHead>());
}

// Oldest first. Whatever is committed later comes after all of these.
Task<std::vector<pb::Entry>> read_new_entries(meta::Reader& reader) {
  std::vector<pb::Entry> stored = co_await reader.list_entries(meta::new_audit_entries().text);
  std::ranges::sort(stored, {}, [](const pb::Entry& entry) {
    return std::pair<Revision, std::string_view>(entry.revision(), entry.key());
  });
  co_return stored;
}

Task<uint64_t> first_page_since(meta::Reader& reader, uint64_t begin, uint64_t end, int64_t since) {
  while (since != 0 && begin < end) {
    const uint64_t middle = begin + ((end - begin) / 2);
    const auto page = co_await reader.get(meta::audit_pages() / middle);
    if (page && page->record.latest() < since) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  co_return begin;
}

// Gathers the entries that a query asks for, from all in their order.
struct AuditSelection {
  void offer(pb::AuditEntry entry, uint64_t number) {
    if (is_full() || number <= reply.through()) return;
    reply.set_through(number);
    for (auto& subject : std::exchange(*entry.mutable_subjects(), {})) {
      const bool is_visible = !tenant || (subject.has_tenant() && subject.tenant() == *tenant);
      const std::string& name = subject.name();
      if (is_visible && (query.disk().empty() || name.substr(0, name.find('@')) == query.disk())) {
        *entry.add_subjects() = std::move(subject);
      }
    }
    if (entry.subjects().empty() || entry.time() < query.since()) return;
    // The details of these name other tenants.
    if (tenant && entry.operation().starts_with("image ")) entry.clear_details();
    entry.set_number(number);
    *reply.add_entries() = std::move(entry);
  }

  void offer(const pb::AuditPage& page, uint64_t index) {
    uint64_t number = index * kAuditPageEntries;
    if (is_full()) return;
    if (tenant && std::ranges::count(page.tenants(), *tenant) == 0) {
      return reply.set_through(number + kAuditPageEntries);
    }
    pb::AuditEntries all = entries_on(page);
    for (pb::AuditEntry& entry : *all.mutable_entries()) offer(std::move(entry), ++number);
  }

  bool is_full() const {
    return std::cmp_greater_equal(reply.entries_size(),
                                  query.limit() == 0 ? kEntriesInReply : query.limit());
  }

  pb::AuditQuery query;
  std::optional<uint32_t> tenant;
  pb::AuditReply reply;
};

}  // namespace

Task<pb::AuditReply> read_audit_log(meta::Client client, pb::AuditQuery query) {
  meta::Reader reader(client);
  AuditSelection selection{.query = query};
  if (!query.tenant().empty()) {
    selection.tenant = (co_await meta::find_tenant(reader, query.tenant())).record.number();
  }
  const pb::AuditHead head = (co_await read_audit_head(reader)).record;
  const uint64_t begin = co_await first_page_since(
      reader, std::clamp(query.after() / kAuditPageEntries, head.first_page(), head.end_page()),
      head.end_page(), query.since());
  const uint64_t end = std::min(begin + kPagesInQuery, head.end_page());
  pb::AuditReply& reply = selection.reply;
  reply.set_oldest((head.first_page() * kAuditPageEntries) + 1);
  reply.set_through(std::max(query.after(), begin * kAuditPageEntries));

  std::vector<meta::Key<pb::AuditPage>> keys;
  for (uint64_t index = begin; index < end; ++index) keys.push_back(meta::audit_pages() / index);
  for (uint64_t index = begin; const auto& page : co_await reader.get_all(std::move(keys))) {
    if (!page) throw Error(Code::kDamaged, "page {} of the audit log is missing", index);
    selection.offer(page->record, index++);
  }
  reply.set_more(reply.through() < head.end_page() * kAuditPageEntries);
  if (reply.more()) co_return reply;

  uint64_t number = end * kAuditPageEntries;
  for (const pb::Entry& stored : co_await read_new_entries(reader)) {
    if (++number <= reply.through() || selection.is_full()) continue;
    pb::AuditEntry entry;
    meta::decode_value(stored, entry);
    selection.offer(std::move(entry), number);
  }
  if (query.after() > number) {
    throw Error(Code::kInvalid,
                "the audit log ends at entry {}. If it had more, older metadata has been restored",
                number);
  }
  reply.set_more(reply.through() < number);
  co_return reply;
}

Task<bool> pack_audit_log(meta::Client client, uint64_t most_bytes) {
  meta::Reader reader(client, meta::Urgency::kAtLeisure);
  const std::vector<pb::Entry> stored = co_await read_new_entries(reader);
  if (stored.size() < kAuditPageEntries) co_return false;
  auto [head, revision] = co_await read_audit_head(reader);
  for (size_t at = 0; at + kAuditPageEntries <= stored.size(); at += kAuditPageEntries) {
    const std::span some = std::span(stored).subspan(at, kAuditPageEntries);
    meta::Transaction transaction(client);
    transaction.expect(meta::audit_head(), revision);
    for (const pb::Entry& entry : some) transaction.erase(meta::Key<pb::AuditEntry>{entry.key()});
    const pb::AuditPage page = make_audit_page(some, head.latest());
    transaction.put(meta::audit_pages() / head.end_page(), page);
    head.set_bytes(head.bytes() + page.ByteSizeLong());
    head.set_latest(page.latest());
    meta::Reader present(client);
    for (int dropped = 0; dropped < kPagesDroppedAtOnce && head.bytes() > most_bytes; ++dropped) {
      const auto oldest = co_await present.get(meta::audit_pages() / head.first_page());
      if (!oldest) break;
      transaction.erase(meta::audit_pages() / head.first_page());
      head.set_bytes(head.bytes() - oldest->record.ByteSizeLong());
      head.set_first_page(head.first_page() + 1);
    }
    head.set_end_page(head.end_page() + 1);
    transaction.put(meta::audit_head(), head);
    const std::optional<Revision> committed = co_await transaction.commit();
    if (!committed) break;
    revision = *committed;
  }
  co_return true;
}

Task<> keep_audit_log_packed(meta::Client client, std::function<bool()> leads) {
  for (bool is_busy = false;;) {
    co_await client.env.sleep(is_busy ? 1s : 10s);
    is_busy = leads() && (co_await attempt(pack_audit_log(client, kAuditLogBytes))).value_or(false);
  }
}

}  // namespace millpond::manager
