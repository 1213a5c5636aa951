#include "manager/commands/on_stop.h"

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/level.h"
#include "manager/commands/offers.h"
#include "manager/commands/protection.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

pb::OnStop with_changes(pb::OnStop setting, const pb::OnStopRequest& request,
                        const std::optional<SeenSnapshot>& image) {
  if (request.has_reset()) setting.set_reset(request.reset());
  if (request.has_next_image()) setting.clear_next_image();
  if (!image) return setting;
  pb::Origin& next = *setting.mutable_next_image();
  next.set_path(image->path);
  next.set_layer(image->snapshot.layer());
  next.set_disk(image->snapshot.disk());
  return setting;
}

// An image that is removed later stays whole, but one that has been removed may be so no more.
Task<> require_whole_image(meta::Reader& reader, pb::Disk disk) {
  const auto layer = co_await reader.get(meta::layers() / disk.origin_layer());
  if (layer && (layer->record.whole_size() != 0 || layer->record.disk() != 0)) co_return;
  if (co_await find_origin(reader, disk)) co_return;
  throw Error(
      Code::kNotFound,
      "disk {} cannot be reset, since its image {} has been removed, and what no clone read "
      "of it may have been freed: name another with --to",
      disk.name(), disk.origin());
}

Task<bool> try_set_on_stop(Context& context, const pb::Disk& seen, const pb::OnStop& wanted) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> present = co_await reread(reader, seen);
  if (wanted.ByteSizeLong() == 0) {
    co_return co_await try_set(context, present, &pb::Disk::clear_on_stop);
  }
  require_unprotected(present.record);
  if (present.record.origin().empty()) {
    throw Error(Code::kInvalid, "disk {} is not a clone", seen.name());
  }
  if (wanted.reset() && !wanted.has_next_image())
    co_await require_whole_image(reader, present.record);
  co_return co_await try_set(context, present,
                             [&](pb::Disk& disk) { *disk.mutable_on_stop() = wanted; });
}

Task<> set_one_on_stop(Context& context, const pb::OnStopRequest& request, pb::Disk seen,
                       const std::optional<Result<SeenSnapshot>>& found) {
  std::optional<SeenSnapshot> image;
  if (found) {
    image = seen_by(seen.name(), request.next_image(), *found);
    // The reset itself looks again.
    meta::Reader reader(context.meta);
    meta::Transaction unsent(context.meta);
    co_await expect_offered(reader, unsent, *image, std::string(meta::tenant_of(seen.name())));
  }
  const pb::OnStop wanted = with_changes(seen.on_stop(), request, image);
  co_await converge(context, [&] { return try_set_on_stop(context, seen, wanted); });
}

Task<> take_next_image(Context& context, const pb::Disk& seen,
                       const pb::VmStoppedRequest& request) {
  const pb::Origin& next = seen.on_stop().next_image();
  meta::Reader reader(context.meta);
  const auto image = co_await find_snapshot_of_layer(reader, next.disk(), next.layer());
  if (!image) throw Error(Code::kNotFound, "it has been removed");
  co_await reset_at_stop(context, seen, image, request.intent().id(), request.token());
}

Task<> reset_one_stopped(Context& context, pb::Disk seen, const pb::VmStoppedRequest& request,
                         pb::Outcome& outcome) {
  if (seen.on_stop().has_next_image()) {
    const Result<> taken = co_await attempt(take_next_image(context, seen, request));
    if (taken) co_return;
    const Error& error = taken.error();
    if ((error.code() != Code::kNotFound && error.code() != Code::kOverQuota) ||
        is_left_open(error)) {
      throw Error(error);
    }
    outcome.set_warning(fmt::format("disk {} has not taken {}: {}", seen.name(),
                                    seen.on_stop().next_image().path(), error.what()));
  }
  if (!seen.on_stop().reset()) co_return;
  meta::Reader reader(context.meta);
  co_await reset_at_stop(context, seen, co_await find_origin(reader, seen), request.intent().id(),
                         request.token());
}

}  // namespace

Task<pb::Outcomes> set_on_stop(Context& context, pb::OnStopRequest request) {
  require_tenants_level(context, "resets at a VM's stop");
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  std::optional<Result<SeenSnapshot>> image;
  if (!request.next_image().empty()) {
    image = co_await look_for_snapshot(context, request.intent(), request.next_image());
  }
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return set_one_on_stop(context, request, unwrap(disks[i]), image);
  });
}

Task<pb::Outcomes> reset_stopped(Context& context, pb::VmStoppedRequest request) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return reset_one_stopped(context, unwrap(disks[i]), request, outcome);
  });
}

std::optional<pb::Attachment> renewal_of(const pb::Disk& disk, const std::string& token) {
  for (const pb::Attachment& old : disk.attachments()) {
    if (token.empty() || old.client().id() != token || old.client().has_process() ||
        old.migration() != 0 || meta::state_of(disk, old) != pb::Attachment::IDLE) {
      continue;
    }
    pb::Attachment renewed;
    *renewed.mutable_client() = old.client();
    renewed.set_kind(old.kind());
    renewed.set_state(pb::Attachment::IDLE);
    renewed.set_route(old.route());
    return renewed;
  }
  return std::nullopt;
}

void require_still_stopped(const pb::Disk& disk, const pb::Disk& seen) {
  const auto was_seen = [known = meta::vms_of(seen)](const pb::Process& vm) {
    return std::ranges::any_of(known, std::bind_front(meta::is_same_process, std::cref(vm)));
  };
  if (!std::ranges::all_of(meta::vms_of(disk), was_seen) ||
      disk.on_stop().SerializeAsString() != seen.on_stop().SerializeAsString()) {
    throw Error(Code::kBusy, "disk {} has been used or changed since its VM stopped", disk.name());
  }
}

}  // namespace millpond::manager
