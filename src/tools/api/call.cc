#include "tools/api/call.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"

namespace millpond::api {
namespace {

constexpr uint32_t kLongestPage = 1000;
constexpr size_t kMostNames = 10'000;
constexpr size_t kMostFields = 100;

Json parse_body(const std::string& body) {
  if (body.empty()) return Json::object();
  std::set<std::string> seen;
  const auto check = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    // No route takes an object within another's field, and many of those take quadratic time.
    if (depth > (event == Json::parse_event_t::object_start ? 1 : 2)) {
      throw Error(Code::kInvalid, "the body is nested too deeply");
    }
    if (depth == 1 && event == Json::parse_event_t::key &&
        !seen.insert(parsed.get<std::string>()).second) {
      throw Error(Code::kInvalid, "`{:.100}` is given twice", parsed.get<std::string>());
    }
    if (seen.size() > kMostFields) throw Error(Code::kInvalid, "the body has too many fields");
    return true;
  };
  try {
    Json fields = Json::parse(body, check);
    if (!fields.is_object()) throw Error(Code::kInvalid, "the body must be a JSON object");
    return fields;
  } catch (const Json::exception& error) {
    const std::string_view what = error.what();
    throw Error(Code::kInvalid, "the body is not JSON: {}", what.substr(what.find(' ') + 1, 200));
  }
}

Json parse_query(const Request& request) {
  Json fields = Json::object();
  for (const auto& [name, value] : request.query) {
    if (!std::ranges::all_of(name + value, absl::ascii_isprint)) {
      throw Error(Code::kInvalid, "a query must be printable ASCII");
    }
    if (!fields.emplace(name, value).second) {
      throw Error(Code::kInvalid, "`{:.100}` is given twice", name);
    }
  }
  return fields;
}

Error must_be(std::string_view field, std::string_view what) {
  return {Code::kInvalid, "`{}` must be {}", field, what};
}

Error failure_of(const pb::Outcome& outcome, bool is_repeat) {
  const Error error(static_cast<Code>(outcome.code()), "{}", outcome.error());
  return is_repeat ? left_open(error) : error;
}

Json success_json(const pb::Outcome& outcome) {
  Json item = Json::object();
  if (!outcome.uri().empty()) {
    item = {{"host", outcome.host()},
            {"socket", outcome.socket()},
            {"export", outcome.export_name().empty() ? outcome.name() : outcome.export_name()},
            {"uri", outcome.uri()}};
  }
  if (!outcome.warning().empty()) {
    item["warning"] = meta::local_message(meta::tenant_of(outcome.name()), outcome.warning());
  }
  return item;
}

}  // namespace

void add_with_bulk(Routes& routes, std::string_view action, Route one) {
  routes.push_back(one);
  one.method = "POST";
  one.path = in_tenant("/bulk/").append(action);
  one.takes.emplace_back("names");
  one.weight = Weight::kBulk;
  routes.push_back(std::move(one));
}

void add_disk_action(Routes& routes, std::string_view action, Task<Json> (*handle)(Call&),
                     std::vector<std::string_view> takes) {
  add_with_bulk(routes, action,
                {"POST", in_disk("/").append(action), kUser, handle, std::move(takes)});
}

void add_in_both_scopes(Routes& routes, Route route) {
  routes.emplace_back(route).path = in_tenant(route.path);
  route.path.insert(0, "/v1");
  routes.push_back(std::move(route).for_operators());
}

Json null_if_empty(const std::string& text) { return text.empty() ? Json() : Json(text); }

std::string by_name(const Json& item) { return item.at("name"); }

Call::Call(Cluster& cluster, const Route& route, const Request& request, Variables variables,
           pb::Token token)
    : cluster(cluster),
      token(std::move(token)),
      route_(route),
      variables_(std::move(variables)),
      in_query_(route.method == "GET" || route.method == "DELETE") {
  if (in_query_ ? !request.body.empty() : !request.query.empty()) {
    throw Error(Code::kInvalid, "a {} takes no {}", route.method, in_query_ ? "body" : "query");
  }
  fields_ = in_query_ ? parse_query(request) : parse_body(request.body);
  for (const auto& field : fields_.items()) {
    if (std::ranges::count(route.takes, field.key()) != 0) continue;
    throw Error(Code::kInvalid, "`{:.100}` is unknown. This call takes {}{}", field.key(),
                route.takes.empty() ? "nothing" : "", fmt::join(route.takes, ", "));
  }
  const pb::Token& own = this->token;
  intent.set_actor(
      fmt::format("token {}{}{}", own.tenant(), own.tenant().empty() ? "" : ":", own.name()));
  intent.set_source(request.source);
}

const std::string& Call::variable(std::string_view name) const {
  static const std::string kNone;
  const auto found = variables_.find(name);
  return found == variables_.end() ? kNone : found->second;
}

std::string Call::disk() const { return meta::full_name(tenant(), variable("disk")); }

std::string Call::subject() const {
  return variable("snapshot").empty() ? disk() : disk() + "@" + variable("snapshot");
}

Call::Names Call::subjects() const {
  Names names;
  if (!variable("disk").empty()) {
    names.Add(subject());
    return names;
  }
  at("names");
  names = texts("names");
  for (std::string& name : names) name = meta::full_name(tenant(), name);
  return names;
}

std::string Call::local(const std::string& full_name) const {
  return meta::local_name(tenant(), full_name);
}

const Json& Call::at(std::string_view field) const {
  const auto found = fields_.find(field);
  if (found == fields_.end()) throw Error(Code::kInvalid, "`{}` is required", field);
  return *found;
}

std::string Call::text(std::string_view field, std::optional<std::string> fallback) const {
  if (fallback && !has(field)) return std::move(*fallback);
  const Json& value = at(field);
  // To a manager an empty field is an absent one, which can mean something else.
  if (!value.is_string() || (!in_query_ && value.get_ref<const std::string&>().empty())) {
    throw must_be(field, "a string, and not empty");
  }
  return value;
}

uint64_t Call::number(std::string_view field, uint64_t least, uint64_t most) const {
  const Json& value = at(field);
  uint64_t number = value.is_number_unsigned() ? value.get<uint64_t>() : 0;
  const bool is_one =
      in_query_ ? absl::SimpleAtoi(text(field), &number) : value.is_number_unsigned();
  if (!is_one || number < least || number > most) {
    throw must_be(field, fmt::format("a whole number from {} to {}", least, most));
  }
  return number;
}

bool Call::flag(std::string_view field) const {
  if (!has(field)) return false;
  const Json& value = at(field);
  if (value.is_boolean()) return value;
  if (!in_query_ || (value != "true" && value != "false")) throw must_be(field, "true or false");
  return value == "true";
}

Call::Names Call::texts(std::string_view field) const {
  Names texts;
  if (!has(field)) return texts;
  const Json& list = at(field);
  if (!list.is_array() || list.size() > kMostNames ||
      !std::ranges::all_of(list, &Json::is_string)) {
    throw must_be(field, fmt::format("a list of up to {} strings", kMostNames));
  }
  for (const Json& each : list) texts.Add(each.get<std::string>());
  return texts;
}

meta::Labels Call::labels(std::string_view field) const {
  meta::Labels labels;
  if (!has(field)) return labels;
  const Json& object = at(field);
  if (!object.is_object() || !std::ranges::all_of(object, &Json::is_string)) {
    throw must_be(field, "an object whose values are strings");
  }
  for (const auto& each : object.items()) {
    pb::Label& label = *labels.Add();
    label.set_key(each.key());
    label.set_value(each.value().get<std::string>());
  }
  return labels;
}

std::string Call::own_name(std::string_view field) const {
  return meta::full_name(tenant(), text(field));
}

std::string Call::image_name(std::string_view field) const {
  return meta::full_image_name(tenant(), text(field));
}

uint32_t Call::limit() const {
  return has("limit") ? number("limit", 1, kLongestPage) : kLongestPage;
}

Json Call::answer(const pb::Outcomes& outcomes) const {
  if (!variable("disk").empty()) {
    admin::require_success(outcomes);
    return success_json(outcomes.outcomes(0));
  }
  Json items = Json::array();
  size_t failed = 0;
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    failed += outcome.code() == 0 ? 0 : 1;
    items.push_back(
        outcome.code() == 0
            ? success_json(outcome)
            : Json{{"error", Refusal(failure_of(outcome, intent.is_repeat()), tenant()).json()}});
    items.back()["name"] = local(outcome.name());
  }
  return {{"items", std::move(items)}, {"failed", failed}};
}

Json Call::page(Json items, const std::function<std::string(const Json&)>& key) const {
  const std::string after = text("after", "");
  std::map<std::string, Json> sorted;
  for (Json& item : items) {
    if (std::string place = key(item); place > after) sorted[std::move(place)] = std::move(item);
  }
  Json page{{"items", Json::array()}, {"next", nullptr}};
  const size_t most = limit();
  for (auto& [place, item] : sorted) {
    page["items"].push_back(std::move(item));
    if (page["items"].size() < most) continue;
    if (sorted.size() > most) page["next"] = place;
    break;
  }
  return page;
}

Weight Call::weight() const {
  if (flag("usage")) return Weight::kScan;
  return has("count") ? Weight::kBulk : route_.weight;
}

}  // namespace millpond::api
