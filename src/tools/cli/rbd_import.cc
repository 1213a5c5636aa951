#include "tools/cli/rbd_import.h"

#include "tools/cli/staging.h"

namespace millpond::cli {
namespace {

// The names in a stream are a stranger's, so a message does not quote a bad one.
std::string snapshot_named_by_stream(const std::string& disk, const std::string& snapshot) {
  const std::string path = disk + "@" + snapshot;
  try {
    if (meta::parse_path(path).snapshot == snapshot) return path;
  } catch (const Error& error) {
    if (error.code() != Code::kInvalid) throw;
  }
  throw Error(Code::kInvalid,
              "the stream names a snapshot in a way that Millpond does not allow. Give it a short "
              "name of letters, digits and dashes with `rbd snap rename`, and export it again");
}

pb::SnapshotInfo base_of_changes(Context& context, const std::string& base,
                                 const std::string& from) {
  const meta::Path path = meta::parse_path(base);
  try {
    if (path.snapshot == from) return snapshot_info(context, path);
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) throw;
    throw Error(Code::kNotFound,
                "the stream holds the changes since {}, which does not exist. Import the streams "
                "before this one first",
                base);
  }
  throw Error(Code::kInvalid, "the stream holds the changes since a snapshot named {}, not {}",
              from, base);
}

}  // namespace

RbdPlan plan_rbd_import(Context& context, const std::string& name, const std::string& base,
                        const image::RbdDiff& diff) {
  RbdPlan plan{.base = base, .keeps_snapshot = !diff.to.empty()};
  const bool continues_disk = !diff.from.empty() && base.empty();
  if (!continues_disk) require_free_name(context, name);
  if (!diff.from.empty()) {
    const std::string own = snapshot_named_by_stream(name, diff.from);
    if (continues_disk) plan.base = own;
    plan.base_identity = base_of_changes(context, plan.base, diff.from).identity();
  }
  if (!continues_disk && !plan.keeps_snapshot) return plan;

  // A disk takes new contents only together with a snapshot of them.
  pb::AdoptRequest& adoption = plan.adoption.emplace();
  adoption.set_snapshot(
      snapshot_named_by_stream(name, plan.keeps_snapshot ? diff.to : temporary_name("imported")));
  if (continues_disk) {
    adoption.set_base(plan.base);
    adoption.set_base_identity(plan.base_identity.value_or(0));
    context.call(admin::kAdopt, adoption);
  }
  return plan;
}

uint64_t apply_rbd_diff(Context& context, const RbdPlan& plan, const image::RbdDiff& diff,
                        const std::string& uri, const backup::OnProgress& on_progress) {
  if (plan.base_identity) {
    require_same_snapshot(context, meta::parse_path(plan.base), *plan.base_identity);
  }
  backup::Patch patch;
  for (const auto& [offset, length, position] : diff.extents) {
    patch.ranges.push_back({offset, length, !position});
  }
  patch.read = [&](size_t index, uint64_t skipped, uint64_t length) {
    return diff.data(diff.extents[index].position.value_or(0) + skipped, length);
  };
  return backup::write_differences(patch, uri, diff.size, on_progress);
}

void finish_rbd_import(Context& context, const RbdPlan& plan, const Temporary& staged) {
  pb::AdoptRequest adoption = plan.adoption.value_or(pb::AdoptRequest());
  adoption.set_staged(staged.name);
  adoption.set_made_by(staged.intent);
  context.call(admin::kAdopt, adoption, "Destaging");
  context.note_effect();
  if (plan.keeps_snapshot) return;
  pb::RemoveRequest removal;
  removal.add_names(adoption.snapshot());
  admin::require_success(context.call(admin::kRemoveSnapshots, removal));
}

}  // namespace millpond::cli
