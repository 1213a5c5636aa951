#include "vitastor_site.h"

#include <nlohmann/json.hpp>

#include "peer_site.h"
#include "runtime/process/spawn.h"
#include "vitastor_link.h"

namespace millpond::bench {
namespace {

class VitastorSite final : public PeerSite {
 public:
  VitastorSite(Env& env, std::string config) : PeerSite(env), config_(std::move(config)) {}

  Task<std::unique_ptr<Link>> connect(std::string address) override {
    return vitastor_link(env(), config_, std::move(address));
  }

  Task<> create(std::string name, uint64_t size) override {
    co_await cli({"create", "--size", std::to_string(size), name});
  }

  Task<> snapshot(std::string name) override { co_await cli({"snap-create", name}); }
  Task<> remove_snapshot(std::string name) override { co_await cli({"rm", name}); }
  Task<> remove_all(std::string prefix) override {
    co_await cli({"rm", "--matching", prefix + "*"});
  }

  // The pools of the comparison have two copies.
  Task<Space> space() override {
    const auto status = nlohmann::json::parse(co_await cli({"status", "--json"}));
    const uint64_t all = status.at("total_raw");
    co_return Space{all, all - status.at("free_raw").get<uint64_t>(), 2};
  }

 private:
  Task<> clone_one(std::string snapshot, std::string name) override {
    co_await cli({"create", "--parent", snapshot, name});
  }

  Task<std::string> cli(process::Command words) {
    words.insert(words.begin(), {"vitastor-cli", "--config_path", config_});
    return compute(env(), [words] { return process::output_of(words); });
  }

  std::string config_;
};

}  // namespace

std::unique_ptr<Site> vitastor_site(Env& env, std::string config) {
  return std::make_unique<VitastorSite>(env, std::move(config));
}

}  // namespace millpond::bench
