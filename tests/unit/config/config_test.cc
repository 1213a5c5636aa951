#include "tools/config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "tools/config/draft.h"

namespace millpond::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kFile = "/nowhere/millpond.toml";
constexpr std::string_view kSample = R"([cluster]
machine = "a"
copies = 3
repair_delay = "2m"

[etcd.a]
address = "10.0.0.1:7404"
peer_address = "10.0.0.1:7405"
dir = "/var/etcd"

[manager.b]
address = "10.0.0.2:7400"

[manager.a]
address = "10.0.0.1:7400"

[node.a]
log_address = "10.0.0.1:7401"
pool_address = "10.0.0.1:7402"
log = "data/"  # the fast one
pool = "/dev/sdb"
log_size = "4G"

[host.a]
address = "10.0.0.1:7403"
memory = 1073741824
destage_pace = "20M"
)";

// The complaint about the sample with one change.
std::string mistake(const std::string& from, const std::string& to) {
  try {
    parse(absl::StrReplaceAll(std::string(kSample), {{from, to}}), kFile);
  } catch (const Error& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Config, TakesOffInAnyCase) {
  for (const char* off : {R"("off")", R"("Off")", R"("OFF")", "false"}) {
    const Config config =
        parse(fmt::format("{0}cache = {1}\nmetrics_address = {1}\n", kSample, off), kFile);
    EXPECT_EQ(config.hosts.at(0).cache_path, "") << off;
    EXPECT_EQ(config.metrics_addresses.at({"host", "a"}), "") << off;
  }
}

TEST(Config, TakesNoSizeOrSwitchForAPath) {
  const auto with_cache = [](const std::string& value) {
    return mistake("[host.a]", fmt::format("[host.a]\ncache = \"{}\"", value));
  };
  for (const char* size : {"16G", "0", "1.5 TiB"}) {
    EXPECT_THAT(with_cache(size), HasSubstr("looks like a size"));
  }
  for (const char* word : {"none", "False", "on", "off "}) {
    EXPECT_THAT(with_cache(word), HasSubstr("looks like a switch"));
  }
  for (const char* path : {"./16G", "none/", "cache", "2nd", "g", "."}) {
    EXPECT_EQ(with_cache(path), "accepted");
  }
  EXPECT_THAT(mistake("/dev/sdb", "2T"), HasSubstr("[node.a] pool: expected a path"));
  EXPECT_THAT(mistake("data/", "off"), HasSubstr("[node.a] log: expected a path"));
}

TEST(Config, CanEncryptWithinOneMachine) {
  std::string text(kSample);
  const std::string_view table = "[cluster]\n";
  text.insert(text.find(table) + table.size(), "encrypt_locally = true\n");
  EXPECT_EQ(parse(text, kFile).encryption, tls::Encryption::kAlways);
}

TEST(Config, FillsEachRolesOptions) {
  const Config config = parse(kSample, kFile);
  EXPECT_EQ(config.key_file, "/nowhere/cluster.key");
  EXPECT_EQ(config.encryption, tls::Encryption::kBetweenMachines);
  EXPECT_THAT(config.etcd.endpoints, ElementsAre("10.0.0.1:7404"));
  EXPECT_EQ(config.etcd_members.at(0).credentials.key, "/nowhere/certs/member-a.key");
  EXPECT_EQ(config.managers.at(1).options.copies, 3);
  EXPECT_EQ(config.managers.at(1).options.repair_delay, 2min);

  const node::Options& node = config.nodes.at(0);
  EXPECT_THAT(node.managers, ElementsAre("10.0.0.2:7400", "10.0.0.1:7400"));
  EXPECT_EQ(node.domain, "a");
  EXPECT_EQ(node.drives.at(0).log_path, "/nowhere/data/log");
  EXPECT_EQ(node.drives.at(0).pool_path, "/dev/sdb");
  EXPECT_EQ(node.drives.at(0).log_bytes, 4 * kGiB);
  EXPECT_EQ(config.hosts.at(0).memory_bytes, kGiB);
}

TEST(Config, ReadsWhatWindowsSaves) {
  const std::string text =
      "\xEF\xBB\xBF" + absl::StrReplaceAll(std::string(kSample), {{"\n", "\r\n"}});
  EXPECT_EQ(parse(text, kFile).nodes.at(0).drives.at(0).log_bytes, 4 * kGiB);
}

TEST(Config, TakesANumberInQuotes) { EXPECT_EQ(mistake("copies = 3", "copies = '3'"), "accepted"); }

TEST(Config, ServesOnlyMetricsOnEveryInterface) {
  const auto with = [](const std::string& line) {
    return mistake("[manager.a]", "[manager.a]\n" + line);
  };
  EXPECT_EQ(with("metrics_address = '0.0.0.0:7411'"), "accepted");
  EXPECT_EQ(with("metrics_address = '[::]:7411'"), "accepted");
  EXPECT_THAT(with("page_address = '0.0.0.0:7410'"), HasSubstr("must name one machine"));
}

TEST(Config, NamesTheLineOfAMistake) {
  EXPECT_THAT(mistake(std::string(kSample), ""), HasSubstr("the file sets nothing"));
  EXPECT_THAT(mistake("copies = 3", "copies = "), HasSubstr("/nowhere/millpond.toml, line 3"));
  EXPECT_THAT(mistake("copies = 3", "copies = 1"), HasSubstr("line 3: [cluster] copies: expected"));
  EXPECT_THAT(mistake("log_address", "log_adress"),
              HasSubstr("line 18: [node.a] log_adress: unknown"));
  EXPECT_THAT(mistake("[host.a]", "[hosts.a]"), HasSubstr("line 24: hosts: unknown"));
  EXPECT_THAT(mistake("[host.a]", "[host]"), HasSubstr("such as [host.NAME]"));
  EXPECT_THAT(mistake("[host.a]", "[host.'a b']"), HasSubstr("not a valid name"));
  EXPECT_THAT(mistake("pool = \"/dev/sdb\"", ""),
              HasSubstr("line 17: [node.a] pool: this key is required"));
  EXPECT_THAT(mistake("\"4G\"", "\"4 gigs\""),
              HasSubstr("line 22: [node.a] log_size: '4 gigs' is not"));
  EXPECT_THAT(mistake("\"4G\"", "4"), HasSubstr("line 22: [node.a] log_size: 4 B is too small"));
  EXPECT_THAT(mistake(":7403", ""), HasSubstr("line 25: [host.a] address: '10.0.0.1' is not"));
  EXPECT_THAT(mistake(":7403", ":7401"), HasSubstr("is also the log_address of a"));
  EXPECT_THAT(mistake("10.0.0.2", "0.0.0.0"), HasSubstr("line 12"));
  EXPECT_THAT(mistake("data/", "/dev/sdb"),
              HasSubstr("line 21: [node.a] pool: the log is there too"));
  EXPECT_THAT(mistake("copies = 3", "etcd_endpoints = ['e:2379']"),
              HasSubstr("metadata recover --from"));
}

TEST(Config, RefusesACacheWhereANodeStoresData) {
  Draft draft(kFile, kSample);
  draft.set("host", "a", {"cache", "/dev/sdb"});
  EXPECT_THAT([&] { draft.parse(); },
              testing::ThrowsMessage<Error>(HasSubstr("cache: node a stores data there")));
}

TEST(Config, HasDataGoColdInTwoDaysAndNeverAtOnce) {
  EXPECT_EQ(Draft(kFile, kSample).parse().managers[0].options.cold_after, 48h);
  EXPECT_THAT(mistake("copies = 3", "cold_after = 0"), HasSubstr("at least 1s"));
}

TEST(Config, HasHostsConfirmReadsByDefault) {
  EXPECT_TRUE(Draft(kFile, kSample).parse().hosts[0].confirm_reads);
}

TEST(Config, StillOpensAFileThatAsksForShortQueues) {
  Draft draft(kFile, kSample);
  draft.set("host", "a", {"short_queues", true});
  EXPECT_EQ(draft.parse().hosts.size(), 1);
}

TEST(Config, RefusesOpeningByNameOnlyWhereItIsOn) {
  EXPECT_THAT(mistake("[host.a]", "[host.a]\nopen_by_name = true"), HasSubstr("upgrade steps"));
  Draft off(kFile, kSample);
  off.set("host", "a", {"open_by_name", false});
  EXPECT_EQ(off.parse().hosts.size(), 1);
}

TEST(Config, GivesAHostThatSystemdRunsACacheFile) {
  EXPECT_EQ(Draft(kFile, kSample).parse().hosts[0].cache_path, "");
  setenv("STATE_DIRECTORY", "/var/lib/millpond", 1);
  EXPECT_EQ(Draft(kFile, kSample).parse().hosts[0].cache_path, "/var/lib/millpond/cache-a");
  unsetenv("STATE_DIRECTORY");
}

TEST(Draft, KeepsTheRestOfTheFile) {
  Draft draft(kFile, kSample);
  EXPECT_EQ(draft.text(), kSample);
  draft.set("node", "a", {"log_size", "8G"});
  draft.set("node", "a", {"domain", "rack \"7\"\\"});
  draft.add("host", "b.example", {{"address", "10.0.0.2:7403"}});

  const Config config = draft.parse();
  EXPECT_EQ(config.nodes.at(0).drives.at(0).log_bytes, 8 * kGiB);
  EXPECT_EQ(config.nodes.at(0).domain, "rack \"7\"\\");
  EXPECT_EQ(config.hosts.at(1).name, "b.example");
  EXPECT_THAT(draft.text(), HasSubstr("# the fast one"));
}

TEST(Draft, RemovesARolesTables) {
  Draft draft(kFile, kSample);
  draft.remove_all("node");
  EXPECT_TRUE(draft.parse().nodes.empty());
  EXPECT_EQ(draft.parse().hosts.size(), 1);
  EXPECT_THAT(draft.text(), Not(HasSubstr("\n\n\n")));
}

}  // namespace
}  // namespace millpond::config
