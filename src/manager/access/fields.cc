#include "manager/access/fields.h"

#include <array>
#include <ranges>
#include <string_view>

namespace millpond::access {
namespace {

struct Fields {
  std::string_view record;
  Setter setter;
  std::string_view names;
};

constexpr auto kFields = std::to_array<Fields>({
    {"Disk", Setter::kGivenHost,
     "attachments migration withdrawals stopped_vms inherited_stamps given_to"},
    {"Disk", Setter::kOwner,
     "term owner owner_session layer cuts destaged epochs loss loss_facts obstacle doubtful_term "
     "skipped_logs "
     "tenant "
     "snapshots_taken"},
    {"Disk", Setter::kManager,
     "id name size origin origin_layer origin_disk created limits intent made_temporary removed "
     "withheld given_up_nodes is_protected trashed on_stop labels standby ancestry "
     "first_id"},

    {"DiskRef", Setter::kOwner, "strikes taken_at"},
    {"DiskRef", Setter::kManager, "disk owner_session held_until"},

    {"Layer", Setter::kOwner,
     "term floor straight_term straight_floor absorbed map data_blocks uncounted_blocks keys "
     "rekeyed_blocks"},
    {"Layer", Setter::kManager, "id parent ancestors disk whole_size tenant made_for is_held"},

    // The owner's, only as it takes the snapshot.
    {"Snapshot", Setter::kGivenHost, "stopped_vms read_on"},
    {"Snapshot", Setter::kOwner, "name created intent identity id"},
    {"Snapshot", Setter::kManager,
     "disk layer size origin number given_to backed_up backed_up_as ancestry"},
});

}  // namespace

std::optional<Setter> setter_of(const google::protobuf::FieldDescriptor& field) {
  for (const auto& [record, setter, names] : kFields) {
    if (record != field.containing_type()->name()) continue;
    for (const auto name : std::views::split(names, ' ')) {
      if (std::string_view(name) == field.name()) return setter;
    }
  }
  return std::nullopt;
}

std::vector<int> fields_of(const google::protobuf::Descriptor& record, Setter setter) {
  std::vector<int> numbers;
  for (int i = 0; i < record.field_count(); ++i) {
    if (setter_of(*record.field(i)).value_or(Setter::kManager) <= setter)
      numbers.push_back(record.field(i)->number());
  }
  return numbers;
}

}  // namespace millpond::access
