#include "protocol/meta/catalog.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>

#include "protocol/meta/attachments.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/tenants.h"
#include "protocol/packing/key.h"

namespace millpond::meta {
namespace {

// An ancestor stays in a layer's hints while fewer than this many nearer ones have a lower id. Ids
// are random, so a chain of n layers leaves about 4 (1 + ln(n / 4)) of them.
constexpr ptrdiff_t kHintDensity = 4;

bool is_alphanumeric(char c) { return absl::ascii_isalnum(static_cast<unsigned char>(c)); }

}  // namespace

void check_size(uint64_t bytes) {
  if (bytes == 0 || bytes > kMaxDiskBytes || bytes % kSectorBytes != 0) {
    throw Error(Code::kInvalid,
                "{} bytes is not a valid size: use a multiple of {} bytes, from that up to {}T",
                bytes, kSectorBytes, kMaxDiskBytes / kTiB);
  }
}

void check_name(std::string_view name) {
  const auto allowed = [](char c) {
    return is_alphanumeric(c) || c == '-' || c == '_' || c == '.';
  };
  if (name.empty() || name.size() > kMaxNameLength || !is_alphanumeric(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    throw Error(Code::kInvalid,
                "'{}' is not a valid name: use 1 to {} ASCII letters, digits, '-', '_' and '.', "
                "starting with a letter or a digit",
                absl::CHexEscape(std::string(name.substr(0, kMaxNameLength + 1))), kMaxNameLength);
  }
}

Path parse_path(std::string_view text) {
  const size_t at = text.find('@');
  Path path{.disk = parse_full_name(text.substr(0, at))};
  if (at != std::string_view::npos) {
    path.snapshot = text.substr(at + 1);
    check_name(path.snapshot);
  }
  return path;
}

ExportName parse_export_name(std::string_view text) {
  const size_t tilde = text.find('~');
  ExportName name{.path = parse_path(text.substr(0, tilde))};
  if (tilde == std::string_view::npos) return name;
  const std::string_view path = text.substr(0, tilde);
  const std::string_view digits = text.substr(tilde + 1);
  if (name.path.snapshot.empty() && digits.size() == 2 * kAttachmentIdBytes) {
    name.id = absl::HexStringToBytes({digits.data(), digits.size()});
  } else {
    std::from_chars(digits.data(), digits.data() + digits.size(), name.token, 16);
  }
  if (name.id.empty() ? name.token == 0 || text != with_token(path, name.token)
                      : text != with_id(path, name.id)) {
    throw Error(
        Code::kInvalid,
        "that is not a valid token: use the whole name that `millpond disk attach {}` prints",
        path);
  }
  return name;
}

std::string with_id(std::string_view disk, std::string_view id) {
  return fmt::format("{}~{}", disk, absl::BytesToHexString({id.data(), id.size()}));
}

std::string with_token(std::string_view disk, uint64_t token) {
  return fmt::format("{}~{:016x}", disk, token);
}

Path parse_sibling(const Path& path, std::string_view text) {
  return parse_path(text.contains('@') ? full_name(tenant_of(path.disk), text)
                                       : fmt::format("{}@{}", path.disk, text));
}

Error no_such_disk(std::string_view name) {
  return {Code::kNotFound, "there is no disk named {}; `millpond disk ls` lists them", name};
}

Error disk_exists(std::string_view name) {
  return {Code::kExists, "a disk named {} exists; remove it, or choose another name", name};
}

Task<Versioned<pb::Disk>> find_disk(Reader& reader, std::string name) {
  name = parse_full_name(name);
  if (const auto ref = co_await reader.get(disk_names() / name)) {
    if (auto disk = co_await reader.get(disks() / ref->record.disk())) co_return std::move(*disk);
  }
  throw no_such_disk(name);
}

Task<Versioned<pb::Snapshot>> find_snapshot(Reader& reader, pb::Disk disk, std::string name) {
  if (auto snapshot = co_await reader.get(snapshots(disk.id()) / name)) {
    co_return std::move(*snapshot);
  }
  throw Error(Code::kNotFound,
              "there is no snapshot {0}@{1}; `millpond snapshot ls {0}` lists them", disk.name(),
              name);
}

uint64_t new_id(Env& env) { return std::max<uint64_t>(env.random(), 1); }

pb::Layer new_layer(Env& env, DiskId disk, const pb::Layer* parent) {
  pb::Layer layer;
  layer.set_id(new_id(env));
  layer.set_disk(disk);
  layer.set_made_for(disk);
  layer.set_term(1);
  if (parent == nullptr) return layer;
  layer.set_parent(parent->id());
  layer.add_ancestors(parent->id());
  for (const LayerId ancestor : parent->ancestors()) {
    const auto lower = [&](LayerId nearer) { return nearer < ancestor; };
    if (std::ranges::count_if(layer.ancestors(), lower) < kHintDensity) {
      layer.add_ancestors(ancestor);
    }
  }
  return layer;
}

pb::Layer new_layer(Env& env, const pb::Disk& disk, const pb::Layer* parent) {
  pb::Layer layer = new_layer(env, disk.id(), parent);
  layer.set_tenant(packing::customer_of(disk.tenant()));
  return layer;
}

bool is_being_imported(const pb::Disk& disk) {
  return disk.made_temporary() &&
         local_name(tenant_of(disk.name()), disk.name()).starts_with("importing-");
}

void take_name(Transaction& transaction, const pb::Disk& disk) {
  pb::DiskRef ref;
  ref.set_disk(disk.id());
  transaction.expect(disk_names() / disk.name(), 0);
  transaction.put(disk_names() / disk.name(), ref);
}

void mark_temporary(Transaction& transaction, uint64_t intent, const pb::Disk& disk,
                    const std::string& snapshot) {
  pb::Temporary mark;
  mark.set_intent(intent);
  mark.set_disk(disk.id());
  mark.set_name(snapshot.empty() ? disk.name() : snapshot);
  mark.set_snapshot(!snapshot.empty());
  transaction.put(temporaries() / intent, mark);
}

void list_as_owned(Transaction& transaction, const pb::Disk& disk) {
  pb::DiskRef owned;
  owned.set_disk(disk.id());
  owned.set_owner_session(disk.owner_session());
  transaction.put(owned_by(disk.owner()) / disk.id(), owned);
}

void give_up_name(Transaction& transaction, const pb::Disk& disk) {
  transaction.erase(disk_names() / disk.name());
  pass_on_pins(transaction, disk);
  // Clones share an intent, and commits that change one key cannot share a batch.
  if (disk.made_temporary()) transaction.erase(temporaries() / disk.intent());
}

void next_term(pb::Layer& layer) {
  layer.set_term(layer.term() + 1);
  layer.set_floor(0);
}

pb::Layer add_snapshot(Env& env, Transaction& transaction, pb::Disk& disk, const pb::Layer& top,
                       const std::string& name, uint64_t id, uint64_t intent, Provenance provenance,
                       LayerId next_id) {
  refuse_standby(disk);
  pb::Snapshot snapshot;
  snapshot.set_name(name);
  snapshot.set_id(id);
  snapshot.set_disk(disk.id());
  snapshot.set_layer(top.id());
  snapshot.set_size(disk.size());
  snapshot.set_created(provenance.created != 0 ? provenance.created : env.unix_seconds());
  snapshot.set_intent(intent);
  disk.set_snapshots_taken(disk.snapshots_taken() + 1);
  snapshot.set_number(disk.snapshots_taken());
  // Not the layer's id, which a restore of the metadata would give to other contents again.
  snapshot.set_identity(provenance.identity != 0 ? provenance.identity : new_id(env));
  snapshot.set_backed_up_as(std::move(provenance.backed_up_as));
  *snapshot.mutable_ancestry() = disk.ancestry();
  pb::Origin& origin = *snapshot.mutable_origin();
  origin.set_path(disk.origin());
  origin.set_layer(disk.origin_layer());
  origin.set_disk(disk.origin_disk());
  const auto cut = std::ranges::find(disk.cuts(), top.id(), &pb::Cut::layer);
  const LastRecord last = cut != disk.cuts().end() ? LastRecord(cut->through()) : std::nullopt;
  // A VM that has only hung up may come back and write on.
  for (const pb::Process& vm : stopped_vms(disk, last)) {
    const auto may_return = [&](const pb::Attachment& attachment) {
      return is_live(disk, attachment) && is_same_process(vm_of(attachment), vm);
    };
    if (std::ranges::none_of(disk.attachments(), may_return)) *snapshot.add_stopped_vms() = vm;
  }
  if (intent != 0) transaction.put(receipt(intent), {});
  transaction.expect(snapshots(disk.id()) / name, 0);
  transaction.put(snapshots(disk.id()) / name, snapshot);

  pb::Layer next = new_layer(env, disk, &top);
  if (next_id != 0) next.set_id(next_id);
  transaction.put(layers() / next.id(), next);
  disk.set_layer(next.id());
  return next;
}

bool needs_log(const pb::Epoch& epoch, NodeId node) {
  return std::ranges::any_of(epoch.members(), [&](const pb::Member& member) {
    return member.node() == node && !member.needless();
  });
}

}  // namespace millpond::meta
