#include "manager/commands/labels.h"

#include "manager/commands/clients.h"
#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/lookup.h"
#include "protocol/meta/labels.h"

namespace millpond::manager {
namespace {

Task<bool> try_label(Context& context, pb::Disk seen, const meta::Labels& changes) {
  meta::Reader reader(context.meta);
  co_return co_await try_set(context, co_await reread(reader, seen), [&](pb::Disk& disk) {
    meta::change_labels(*disk.mutable_labels(), changes);
  });
}

}  // namespace

Task<pb::Outcomes> label_disks(Context& context, pb::LabelRequest request) {
  meta::Labels checked;
  meta::change_labels(checked, request.labels());
  require_tenants_level(context, "labels");
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return converge(context,
                    [&, i] { return try_label(context, unwrap(disks[i]), request.labels()); });
  });
}

}  // namespace millpond::manager
