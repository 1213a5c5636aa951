#include <nlohmann/json.hpp>

#include "runtime/base/error.h"
#include "storm/report.h"

namespace millpond::bench {

using Json = nlohmann::ordered_json;

// As NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE, which in Debian's version cannot keep the fields in order.
#define MILLPOND_WRITES_JSON(Type, ...)                                      \
  static void to_json(Json& nlohmann_json_j, const Type& nlohmann_json_t) {  \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__)) \
  }
#define MILLPOND_JSON(Type, ...)                                               \
  MILLPOND_WRITES_JSON(Type, __VA_ARGS__)                                      \
  static void from_json(const Json& nlohmann_json_j, Type& nlohmann_json_t) {  \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, __VA_ARGS__)) \
  }

MILLPOND_JSON(Latencies, writes, reads, others)
MILLPOND_JSON(Incidents, count, first)
MILLPOND_JSON(Tally, latencies, written_bytes, read_bytes, image_read_bytes, never_issued, lag,
              time_to_desktop, wait_to_desktop, wait, snapshots, reconnections, read_back_bytes,
              wrong_reads, failures)
MILLPOND_JSON(WorstDisk, name, p99_ms, max_ms)
MILLPOND_JSON(Usage, role, cpu_seconds, peak_memory_bytes, sent_bytes, received_bytes,
              device_read_bytes, device_written_bytes)
MILLPOND_JSON(DeviceWrites, log_bytes, pool_bytes, log_capacity_bytes, kept_bytes)
MILLPOND_JSON(Totals, sent_bytes, devices)
MILLPOND_JSON(Report, seed, workload, closed_loop, booted_before, held_out, morning, patched, old,
              pool_percent, aged_bytes, images, desktops, hosts, warm_hosts, seconds, tally,
              needed_image_bytes, node_reads, undisturbed, worst_disk, settle_seconds, clones,
              clone_seconds, devices, processes, minutes, timeline)
MILLPOND_WRITES_JSON(RoleUsage, processes, cores, cpu_us_per_request, peak_memory_bytes, sent_bytes,
                     received_bytes, device_read_bytes, device_written_bytes)
MILLPOND_WRITES_JSON(Summary, writes_per_second, reads_per_second, longest_stall_ms,
                     write_amplification, log_wraps, kept_per_written, fetched_bytes, fetched_share,
                     fetched_per_needed, sent_per_written, network_per_guest_byte,
                     device_writes_per_written, device_reads_per_read)

namespace {

constexpr int kFormatVersion = 2;

}  // namespace

std::string to_json_text(const Report& report) {
  Json json{{"version", kFormatVersion}, {"right", report.right()}};
  json.update(Json(Summary(report)));
  json["roles"] = usage_by_role(report);
  json.update(Json(report));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Report parse_report(const std::string& json_text) {
  try {
    const Json json = Json::parse(json_text);
    if (json.at("version") != kFormatVersion) {
      throw Error(Code::kInvalid, "the report is from another version of Millpond");
    }
    return json.get<Report>();
  } catch (const Json::exception& error) {
    throw Error(Code::kInvalid, "not the output of `bench storm --json`: {}", error.what());
  }
}

}  // namespace millpond::bench
