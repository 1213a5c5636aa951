#include "manager/etcd/membership.h"

#include <nlohmann/json.hpp>

namespace millpond::etcd {

namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = 2s;
constexpr std::string_view kScheme = "https://";
constexpr const char* kUnusedKey = R"({"key":"AA=="})";

}  // namespace

Task<Membership::List> Membership::list() {
  // etcd lists from its local state. A linearizable read of any key first brings that up to date.
  co_await gateway_.call("kv/range", kUnusedKey, kCallTimeout, Sending::kRepeatable);
  const std::string text =
      co_await gateway_.call("cluster/member/list", "{}", kCallTimeout, Sending::kRepeatable);
  List list;
  try {
    const json whole = json::parse(text);
    list.cluster = std::stoull(whole.at("header").at("cluster_id").get<std::string>());
    for (const json& member : whole.at("members")) {
      list.members.push_back(
          {.id = member.at("ID"),
           .peer = member.at("peerURLs").at(0).get<std::string>().substr(kScheme.size()),
           .is_learner = member.value("isLearner", false),
           .name = member.value("name", "")});
      for (const json& url : member.value("clientURLs", json::array())) {
        list.members.back().client = url.get<std::string>().substr(kScheme.size());
      }
    }
  } catch (const std::exception& error) {
    throw Error(Code::kUnavailable, "etcd's list of members is malformed: {}", error.what());
  }
  co_return list;
}

Task<> Membership::remove(std::string id) {
  co_await gateway_.call("cluster/member/remove", json{{"ID", id}}.dump(), kCallTimeout);
}

Task<uint64_t> Membership::add_learner(std::string peer) {
  const json request{{"peerURLs", json::array({std::string(kScheme) + peer})}, {"isLearner", true}};
  const std::string text =
      co_await gateway_.call("cluster/member/add", request.dump(), kCallTimeout);
  try {
    co_return std::stoull(json::parse(text).at("member").at("ID").get<std::string>());
  } catch (const std::exception& error) {
    throw Error(Code::kUnavailable, "etcd's new member is malformed: {}", error.what());
  }
}

Task<> Membership::promote(std::string id) {
  co_await gateway_.call("cluster/member/promote", json{{"ID", id}}.dump(), kCallTimeout);
}

Task<> Membership::raise_revision() { co_await gateway_.call("kv/put", kUnusedKey, kCallTimeout); }

Task<> Membership::make_durable() {
  co_await gateway_.call("kv/deleterange", kUnusedKey, kCallTimeout);
}

}  // namespace millpond::etcd
