#include "tools/cli/labels.h"

#include "protocol/admin/labels.h"
#include "tools/cli/disk_report.h"

namespace millpond::cli {
namespace {

// `form` says whether each must have a value, must not, or may.
void add_label_option(CLI::App& command, const std::string& flag, const std::string& form,
                      meta::Labels& labels, const std::string& help) {
  const auto take = [&labels, flag, form](const std::vector<std::string>& texts) {
    meta::Labels given;
    try {
      for (const std::string& text : texts) meta::parse_labels(text, given);
    } catch (const Error& error) {
      throw CLI::ValidationError(flag, error.what());
    }
    for (const pb::Label& label : given) {
      if (!form.contains('[') && label.has_value() != form.contains('=')) {
        throw CLI::ValidationError(flag, "expected " + form);
      }
    }
    labels.MergeFrom(given);
  };
  command.add_option_function<std::vector<std::string>>(flag, take, help)
      ->type_name(form)
      ->allow_extra_args(false);
}

}  // namespace

void add_labels(CLI::App& command, meta::Labels& labels) {
  add_label_option(command, "--label", "KEY=VALUE", labels, "A label; it may be repeated");
}

void check_labels(Context& context, const meta::Labels& labels) {
  if (labels.empty()) return;
  pb::LabelRequest request;
  *request.mutable_labels() = labels;
  context.call(admin::kLabel, request);
}

void add_selector(CLI::App& command, meta::Labels& selector) {
  add_label_option(command, "--label", "KEY[=VALUE]", selector,
                   "Only disks with this label; if it is repeated, with all");
}

void add_label_command(CLI::App& family, Context& context) {
  auto& names = context.make<std::vector<std::string>>();
  auto& request = context.make<pb::LabelRequest>();
  CLI::App& command = add_command(family, "label", "Set and remove disks' labels",
                                  {"disk label alice bob --set pool=sales --remove trial"});
  add_operands(command, "NAME", names, "The disks");
  add_label_option(command, "--remove", "KEY", *request.mutable_labels(), "A label to remove");
  add_label_option(command, "--set", "KEY=VALUE", *request.mutable_labels(), "A label to set");
  add_json(command, context);
  command.callback([&] {
    if (request.labels().empty()) throw CLI::RequiredError("--set or --remove");
    request.mutable_names()->Assign(names.begin(), names.end());
    const pb::Outcomes outcomes = context.call(admin::kLabel, request);
    context.report_failures(outcomes);
    print_outcomes(outcomes, context.json);
  });
}

}  // namespace millpond::cli
