#include "tools/monitor/page.h"

#include "protocol/admin/parent.h"
#include "protocol/admin/tenants.h"
#include "protocol/control/load.h"
#include "tools/monitor/activity_json.h"
#include "tools/monitor/history_json.h"
#include "tools/monitor/tenant_json.h"

namespace millpond::monitor {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::string_view kHtml =
#include "monitor/index.html.inc"
    ;
constexpr std::string_view kStyle =
#include "monitor/page.css.inc"
    ;
constexpr std::string_view kScript =
#include "monitor/page.js.inc"
    ;
constexpr std::string_view kHistoryScript =
#include "monitor/history.js.inc"
    ;

Task<std::string> constant(std::string_view text) { co_return std::string(text); }

}  // namespace

Site Page::site(std::string address) {
  const auto file = [](const std::string& type, std::string_view text) {
    return Resource{type + "; charset=utf-8", std::bind_front(constant, text)};
  };
  const auto data = [this](Shared& shared) {
    return Resource{"application/json", std::bind_front(&Page::fetch, this, std::ref(shared))};
  };
  return {std::move(address),
          {{"/", file("text/html", kHtml)},
           {"/page.css", file("text/css", kStyle)},
           {"/page.js", file("text/javascript", kScript)},
           {"/history.js", file("text/javascript", kHistoryScript)},
           {"/history.json", {"application/json", {}, std::bind_front(&Page::history, this)}},
           {"/activity.json", data(activity_)},
           {"/disks.json", data(disks_)},
           {"/tenants.json", data(tenants_)}}};
}

Task<std::string> Page::fetch(Shared& shared) {
  const Semaphore::Permit turn = co_await shared.turn.acquire();
  if (env_.now() >= shared.good_until) {
    shared.text = co_await (this->*shared.make)();
    shared.good_until = env_.now() + shared.life;
  }
  co_return shared.text;
}

Task<std::string> Page::activity() {
  const Observer::View view = co_await observer_.look(5s);
  co_return compact(activity_json(view.status, view.activity));
}

Task<std::string> Page::tenants() {
  co_return compact(tenants_json(co_await client_.call(admin::kListTenants, {})));
}

Task<std::string> Page::history(std::string disk) {
  const auto is_plain = [](char letter) { return letter > ' ' && letter <= '~'; };
  if (!std::ranges::all_of(disk, is_plain)) throw Error(Code::kInvalid, "that is no disk's name");
  pb::DiskHistoryQuery query;
  query.set_name(std::move(disk));
  co_return compact(history_json(co_await client_.call(control::kDiskHistory, query), true));
}

// Rows without keys, at a third of the size.
Task<std::string> Page::disks() {
  const pb::DiskList list = co_await client_.call(admin::kListDisks, {});
  Json rows = Json::array();
  for (const pb::DiskInfo& disk : list.disks()) {
    rows.push_back(Json::array(
        {disk.name(), admin::parent_text(disk), disk.owner(), disk.size(), disk.used_bytes()}));
  }
  co_return compact(rows);
}

}  // namespace millpond::monitor
