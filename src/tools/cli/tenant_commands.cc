#include "tools/cli/tenant_commands.h"

#include <absl/strings/str_join.h>

#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"
#include "tools/cli/lifecycle_commands.h"
#include "tools/cli/output.h"
#include "tools/monitor/tenant_json.h"

namespace millpond::cli {
namespace {

struct TenantSettings {
  pb::TenantRequest request;
  std::optional<uint64_t> quota;
  std::optional<int> disks;
  std::optional<int> snapshots;
  std::optional<int> weight;
  std::optional<int> iops;
  std::optional<uint64_t> bandwidth;
};

pb::TenantRequest& add_tenant_settings(CLI::App& command, Context& context,
                                       rpc::Method<pb::TenantRequest, pb::AdminDone> method) {
  auto& given = context.make<TenantSettings>();
  add_operand(command, "NAME", *given.request.mutable_name(), "The tenant");
  add_size(command, "--quota", given.quota, "The most that its disks' sizes may add up to");
  add_count(command, "--max-disks", given.disks, 0, INT32_MAX, "The most disks that it may have");
  add_count(command, "--max-snapshots", given.snapshots, 0, INT32_MAX,
            "The most snapshots that each of its disks may have");
  add_count(command, "--weight", given.weight, 1, 1000,
            "Its share under overload, where other tenants have 1");
  add_count(command, "--disk-iops", given.iops, 0, INT32_MAX,
            "The most requests a second for each of its disks; 0 for no limit");
  add_size(command, "--disk-bandwidth", given.bandwidth, "Likewise, the most bytes a second")
      ->type_name("RATE");
  command.callback([&context, &given, method] {
    pb::TenantRequest& request = given.request;
    if (given.quota) request.mutable_quota()->set_bytes(*given.quota);
    if (given.disks) request.mutable_quota()->set_disks(*given.disks);
    if (given.snapshots) request.mutable_quota()->set_snapshots_per_disk(*given.snapshots);
    if (given.weight) request.set_weight(*given.weight);
    if (given.iops) request.set_disk_operations_per_second(*given.iops);
    if (given.bandwidth) request.set_disk_bytes_per_second(*given.bandwidth);
    context.call(method, request);
  });
  return given.request;
}

void add_tenant_changes(CLI::App& family, Context& context) {
  add_tenant_settings(
      add_command(family, "create", "Make a tenant, with names and a key of its own",
                  {"tenant create acme --quota 10T"}),
      context, admin::kCreateTenant);

  CLI::App& set =
      add_command(family, "set", "Change a tenant's quotas, weight and limits",
                  {"tenant set acme --quota 20T --weight 2", "tenant set acme --no-quota"});
  pb::Quota& lifted = *add_tenant_settings(set, context, admin::kSetTenant).mutable_lifted();
  const auto add_lift = [&](const std::string& flag, std::function<void()> lift) {
    set.add_flag_callback("--no-" + flag, std::move(lift), "Take away the limit of --" + flag)
        ->excludes("--" + flag);
  };
  add_lift("quota", [&lifted] { lifted.set_bytes(0); });
  add_lift("max-disks", [&lifted] { lifted.set_disks(0); });
  add_lift("max-snapshots", [&lifted] { lifted.set_snapshots_per_disk(0); });

  auto& removal = context.make<pb::RemoveTenantRequest>();
  CLI::App& remove = add_command(family, "rm", "Remove a tenant that has no disks",
                                 {"tenant rm acme", "tenant rm acme --erase"});
  add_operand(*remove.alias("remove"), "NAME", *removal.mutable_name(), "The tenant");
  auto& erase = context.make<bool>();
  remove.add_flag("--erase", erase, "Remove its disks and snapshots too, and destroy its key");
  add_json(remove, context);
  remove.callback([&] {
    if (erase) return erase_tenant(context, removal.name());
    context.call(admin::kRemoveTenant, removal);
  });
}

void print_tenants(const pb::TenantList& list) {
  Table table({"NAME", ">DISKS", ">PROVISIONED", ">QUOTA", ">USED", ">STORED", ">READ", ">WRITTEN",
               ">WEIGHT"});
  for (const pb::TenantInfo& tenant : list.tenants()) {
    table.add({tenant.name(), std::to_string(tenant.disks()),
               human_size(tenant.provisioned_bytes()),
               tenant.has_quota_bytes() ? human_size(tenant.quota_bytes()) : "-",
               human_size(tenant.used_bytes()),
               tenant.has_stored_bytes() ? human_size(tenant.stored_bytes()) : "unknown",
               human_size(tenant.io().read_bytes()), human_size(tenant.io().written_bytes()),
               std::to_string(tenant.weight())});
  }
  table.print();
}

void print_tenant(const pb::TenantInfo& tenant) {
  const auto most = [](bool is_set, const std::string& text) {
    return is_set ? "at most " + text : "no limit";
  };
  const auto traffic = [](uint64_t bytes, uint64_t requests) {
    return fmt::format("{} in {}", human_size(bytes), count_text(requests, "request"));
  };
  const uint64_t iops = tenant.disk_operations_per_second();
  const uint64_t bandwidth = tenant.disk_bytes_per_second();
  Table table({"", ""});
  table.add({"Name", tenant.name() + (tenant.closed() ? " (being removed)" : "")});
  table.add(
      {"Disks", fmt::format("{} ({})", tenant.disks(),
                            most(tenant.has_max_disks(), std::to_string(tenant.max_disks())))});
  table.add({"Provisioned",
             fmt::format("{} ({})", human_size(tenant.provisioned_bytes()),
                         most(tenant.has_quota_bytes(), human_size(tenant.quota_bytes())))});
  table.add({"Used", human_size(tenant.used_bytes())});
  table.add({"Stored", tenant.has_stored_bytes() ? human_size(tenant.stored_bytes()) : "unknown"});
  table.add({"Backups", human_size(tenant.backup_bytes())});
  table.add({"Read", traffic(tenant.io().read_bytes(), tenant.io().reads())});
  table.add({"Written", traffic(tenant.io().written_bytes(), tenant.io().writes())});
  table.add({"Weight", std::to_string(tenant.weight())});
  table.add({"A disk's snapshots", most(tenant.has_max_snapshots_per_disk(),
                                        std::to_string(tenant.max_snapshots_per_disk()))});
  table.add({"A disk's IOPS", most(iops != 0, std::to_string(iops))});
  table.add({"A disk's bandwidth", most(bandwidth != 0, human_size(bandwidth) + "/s")});
  if (tenant.created() != 0) table.add({"Created", date_text(tenant.created())});
  table.print();
}

void add_tenant_listings(CLI::App& family, Context& context) {
  auto& request = context.make<pb::ListTenantsRequest>();
  CLI::App& ls =
      add_command(family, "ls", "List tenants, with what each uses", {"tenant ls --json"});
  add_json(*ls.alias("list"), context);
  ls.callback([&] {
    request.set_name(context.scope.tenant);
    const pb::TenantList list = context.call(admin::kListTenants, request);
    context.json ? print_json(monitor::tenants_json(list)) : print_tenants(list);
  });

  CLI::App& info = add_command(family, "info", "Describe a tenant", {"tenant info acme"});
  add_operand(info, "NAME", *request.mutable_name(), "The tenant");
  add_json(info, context);
  info.callback([&] {
    meta::check_tenant_name(request.name());
    const pb::TenantInfo tenant = context.call(admin::kListTenants, request).tenants(0);
    context.json ? print_json(monitor::tenant_json(tenant)) : print_tenant(tenant);
  });
}

void add_offer_change(CLI::App& command, Context& context, bool withdraw) {
  auto& request = context.make<pb::OfferRequest>();
  auto& tenants = context.make<std::vector<std::string>>();
  request.set_withdraw(withdraw);
  add_operand(command, "NAME@SNAP", *request.mutable_snapshot(), "The snapshot");
  CLI::Option* some =
      command.add_option(withdraw ? "--from" : "--to", tenants, "A tenant; give it once for each")
          ->type_name("TENANT")
          ->allow_extra_args(false);
  command
      .add_flag_callback(
          "--all", [&request] { request.set_all(true); }, "Every tenant, present and future")
      ->excludes(some);
  command.callback([&, some] {
    if (tenants.empty() && !request.all()) throw CLI::RequiredError(some->get_name() + " or --all");
    request.mutable_tenants()->Assign(tenants.begin(), tenants.end());
    context.call(admin::kOffer, request);
  });
}

void list_offers(Context& context) {
  const pb::OfferList list = context.call(admin::kListOffers, pb::ListOffersRequest());
  Json json = Json::array();
  Table table({"NAME", "CREATED", ">SIZE", "OFFERED TO"});
  for (const pb::OfferInfo& offer : list.offers()) {
    json.push_back({{"name", offer.snapshot()},
                    {"size", offer.size()},
                    {"created", offer.created()},
                    {"to_all", offer.to_all()},
                    {"tenants", std::vector(offer.tenants().begin(), offer.tenants().end())}});
    table.add({offer.snapshot(), date_text(offer.created()), human_size(offer.size()),
               offer.to_all() ? "all" : or_dash(absl::StrJoin(offer.tenants(), " "))});
  }
  context.json ? print_json(json) : table.print();
}

void add_offer_commands(CLI::App& family, Context& context) {
  add_offer_change(add_command(family, "offer", "Let other tenants clone a snapshot",
                               {"image offer golden@v1 --to acme", "image offer golden@v1 --all"}),
                   context, false);
  add_offer_change(add_command(family, "withdraw", "End an offer; the clones that were made stay",
                               {"image withdraw golden@v1 --all"}),
                   context, true);
  CLI::App& list =
      add_command(family, "offers", "List the images that are on offer", {"image offers --json"});
  add_json(list, context);
  list.callback([&] { list_offers(context); });
}

std::string fault_of_tenant_name(const std::string& name) {
  try {
    meta::check_tenant_name(name);
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

}  // namespace

void add_tenant_commands(CLI::App& app, Context& context) {
  app.add_option("--tenant", context.scope.tenant, "Act among this tenant's names; else `default`")
      ->check(fault_of_tenant_name)
      ->type_name("NAME");
  CLI::App& family = add_family(app, "tenant", "Make customers, cap them, and see what they use");
  add_tenant_changes(family, context);
  add_tenant_listings(family, context);
  add_offer_commands(*app.get_subcommand("image"), context);
  add_busiest_command(*app.get_subcommand("disk"), context);
}

}  // namespace millpond::cli
