#include "tools/bucket/names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>

#include "protocol/keys/keystore.h"
#include "protocol/meta/tenants.h"

namespace millpond::bucket {
namespace {

struct Parsed {
  Listed listed;
  std::vector<std::string> folders;  // after the kind's
  std::vector<uint64_t> numbers{};
};

// Adds them to `numbers`. False unless the text is so many, with dashes between.
bool parse_numbers(const std::string& text, size_t count, std::vector<uint64_t>& numbers) {
  const std::vector<absl::string_view> parts = absl::StrSplit(text, '-');
  return parts.size() == count && std::ranges::all_of(parts, [&](absl::string_view part) {
           return absl::SimpleHexAtoi(part, &numbers.emplace_back());
         });
}

std::string numbers_of(const Series& series) {
  return fmt::format("{:016x}-{:016x}-{:x}", series.site, series.disk, series.key);
}

// The objects that are named KIND/FOLDER/.../NUMBER-...-NUMBER, with so many of each.
std::vector<Parsed> parse_kind(const std::vector<Listed>& objects, size_t folders, size_t numbers) {
  std::vector<Parsed> all;
  for (const Listed& listed : objects) {
    const std::vector<std::string> path = absl::StrSplit(listed.name, '/');
    if (path.size() != folders + 2) continue;
    Parsed parsed{listed, {path.begin() + 1, path.end() - 1}};
    if (parse_numbers(path.back(), numbers, parsed.numbers)) all.push_back(std::move(parsed));
  }
  return all;
}

std::vector<Parsed> list_kind(Store& store, const std::string& prefix, size_t folders,
                              size_t numbers) {
  return parse_kind(store.list(prefix), folders, numbers);
}

// Their names have `count` numbers after their series'.
std::vector<PointObject> parse_points(const std::vector<Listed>& objects, size_t count) {
  std::vector<PointObject> all;
  for (const auto& [listed, folders, numbers] : parse_kind(objects, 2, 5 + count)) {
    const bool is_default = folders[0] == meta::kDefaultTenantName;
    all.push_back({listed,
                   is_default ? folders[1] : folders[0] + ":" + folders[1],
                   numbers[0],
                   numbers[1],
                   {folders[0], numbers[2], numbers[3], numbers[4]}});
  }
  return all;
}

// Those in the folder of a series.
std::vector<std::pair<Series, Parsed>> list_by_series(Store& store, const std::string& prefix,
                                                      size_t count) {
  std::vector<std::pair<Series, Parsed>> all;
  for (Parsed& each : list_kind(store, prefix, 2, count)) {
    std::vector<uint64_t> numbers;
    if (!parse_numbers(each.folders[1], 3, numbers)) continue;
    Series series{each.folders[0], numbers[0], numbers[1], numbers[2]};
    all.emplace_back(std::move(series), std::move(each));
  }
  return all;
}

std::string suspicion_name(const std::string& object) { return "suspect/" + object; }

}  // namespace

Id random_id() {
  Id id = 0;
  CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&id), sizeof id) == 1);
  return id | 1;
}

pb::PointName PointObject::point() const {
  pb::PointName point;
  point.set_disk(disk);
  point.set_identity(identity);
  return point;
}

std::string folder_of(const std::string& disk) {
  const std::string_view tenant = meta::tenant_of(disk);
  return fmt::format("{}/{}/", tenant, meta::local_name(tenant, disk));
}

std::string stem_of(const pb::PointName& point) {
  return fmt::format("{}{:016x}-", folder_of(point.disk()), point.identity());
}

std::string folder_of(const Series& series) {
  return fmt::format("{}/{}/", series.tenant, numbers_of(series));
}

std::string record_name(const pb::PointName& point, const Series& series, Id id) {
  return fmt::format("points/{}{:016x}-{}", stem_of(point), id, numbers_of(series));
}

std::string upload_name(const pb::PointName& point, const Series& series, Id id, uint64_t plan) {
  return fmt::format("uploads/{}{:016x}-{}-{:016x}", stem_of(point), id, numbers_of(series), plan);
}

std::string resumption_name(std::string_view tenant, Id id) {
  return fmt::format("resumed/{}/{:016x}", tenant, id);
}

std::string layer_stem(const Series& series, Id id) {
  return fmt::format("{}{:016x}-", folder_of(series), id);
}

std::string layer_name(const LayerObject& layer) {
  return fmt::format("layers/{}{:016x}-{:x}-{:x}", layer_stem(layer.series, layer.id), layer.base,
                     layer.round, layer.packs);
}

std::string pack_name(const Series& series, Id id, uint64_t round, uint64_t number) {
  return fmt::format("packs/{}{:x}-{:x}", layer_stem(series, id), round, number);
}

std::string key_name(std::string_view tenant, uint32_t number, uint64_t key, uint64_t master) {
  return fmt::format("keys/{}/{:x}-{:016x}-{:016x}", tenant, number, key, master);
}

std::string notice_name(const Notice& notice) {
  const uint64_t over = notice.took_over ? std::max<uint64_t>(notice.taken, 1) : 0;
  return fmt::format("notices/{}/{:016x}-{:016x}-{:x}-{:x}-{:x}-{:x}-{:x}", notice.series.tenant,
                     notice.series.site, notice.series.disk, notice.order, notice.generation,
                     notice.taken_at, over, std::to_underlying(notice.fate));
}

std::string notice_name(const TenantNotice& notice) {
  return fmt::format("former/{}/{:016x}-{:016x}", notice.tenant, notice.site, notice.id);
}

std::string round_name(uint64_t number) { return fmt::format("rounds/{:016x}", number); }

std::optional<uint64_t> key_number_in(const std::string& name) {
  const std::vector<std::string> path = absl::StrSplit(name, '/');
  std::vector<uint64_t> numbers;
  if (path[0] == "keys" && path.size() == 3 && parse_numbers(path[2], 3, numbers))
    return numbers[0];
  if (path.size() != 4) return std::nullopt;
  if ((path[0] == "layers" || path[0] == "packs") && parse_numbers(path[2], 3, numbers)) {
    return numbers[2];
  }
  if (path[0] != "points" && path[0] != "uploads") return std::nullopt;
  const std::vector<PointObject> points = parse_points({{name}}, path[0] == "points" ? 0 : 1);
  return points.empty() ? std::nullopt : std::optional(points[0].series.key);
}

std::vector<PointObject> list_records(Store& store, const std::string& stem) {
  return records_among(store.list("points/" + stem));
}

std::vector<PointObject> records_among(const std::vector<Listed>& objects) {
  return parse_points(objects, 0);
}

std::vector<PointObject> list_uploads(Store& store, const std::string& stem) {
  return parse_points(store.list("uploads/" + stem), 1);
}

std::vector<LayerObject> list_layers(Store& store, const std::string& stem) {
  std::vector<LayerObject> all;
  for (const auto& [series, each] : list_by_series(store, "layers/" + stem, 4)) {
    const std::vector<uint64_t>& numbers = each.numbers;
    all.push_back({each.listed, series, numbers[0], numbers[1], numbers[2], numbers[3]});
  }
  return all;
}

std::vector<PackObject> list_packs(Store& store, const std::string& stem) {
  std::vector<PackObject> all;
  for (const auto& [series, each] : list_by_series(store, "packs/" + stem, 3)) {
    all.push_back({each.listed, series, each.numbers[0], each.numbers[1]});
  }
  return all;
}

std::vector<KeyObject> list_keys(Store& store, const std::string& stem) {
  std::vector<KeyObject> all;
  for (const auto& [listed, folders, numbers] : list_kind(store, "keys/" + stem, 1, 3)) {
    all.push_back({listed, folders[0], static_cast<uint32_t>(numbers[0]), numbers[2]});
  }
  return all;
}

std::vector<NoticeObject> list_notices(Store& store, const std::string& stem) {
  std::vector<NoticeObject> all;
  for (const auto& [listed, folders, numbers] : list_kind(store, "notices/" + stem, 1, 7)) {
    const uint64_t fate = std::min<uint64_t>(numbers[6], std::to_underlying(Fate::kHeld));
    all.push_back({listed,
                   {.series = {folders[0], numbers[0], numbers[1]},
                    .fate = static_cast<Fate>(fate),
                    .generation = static_cast<uint32_t>(numbers[3]),
                    .taken_at = numbers[4],
                    .order = numbers[2],
                    .took_over = numbers[5] != 0,
                    .taken = numbers[5] == 1 ? 0 : numbers[5]}});
  }
  return all;
}

std::set<TenantNotice> list_tenant_notices(Store& store) {
  std::set<TenantNotice> all;
  for (const auto& [listed, folders, numbers] : list_kind(store, "former/", 1, 2)) {
    all.insert({folders[0], numbers[0], numbers[1]});
  }
  return all;
}

std::set<Id> list_resumptions(Store& store) {
  std::set<Id> all;
  for (const Parsed& each : list_kind(store, "resumed/", 1, 1)) all.insert(each.numbers[0]);
  return all;
}

std::vector<std::pair<uint64_t, Listed>> list_rounds(Store& store) {
  std::vector<std::pair<uint64_t, Listed>> all;
  for (const Parsed& each : list_kind(store, "rounds/", 0, 1)) {
    all.emplace_back(each.numbers[0], each.listed);
  }
  return all;
}

uint64_t stamp_of(const Listed& object) {
  const std::string text = fmt::format("{} {} {}", object.name, object.size, object.etag);
  return load<uint64_t>(bytes_in(keys::digest_of(text)));
}

std::set<std::string> list_suspects(Store& store) {
  const std::string folder = suspicion_name("");
  std::set<std::string> all;
  for (const Listed& each : store.list(folder)) all.insert(each.name.substr(folder.size()));
  return all;
}

void set_suspect(Store& store, const std::string& object, bool is_suspect) try {
  is_suspect ? store.put(suspicion_name(object), {}) : store.remove(suspicion_name(object));
} catch (const Error& error) {
  if (error.code() == Code::kUnavailable) throw;
}

std::string describe(const pb::PointName& point) {
  return fmt::format("restore point {:016x} of {}", point.identity(), point.disk());
}

Error missing_layer(Id id) { return missing_object(fmt::format("layers/*/{:016x}-*", id)); }

Error damaged_object(std::string_view name) {
  return {Code::kDamaged, "the bucket's object {} is damaged", name};
}

Error missing_object(std::string_view name) {
  return {Code::kDamaged, "the bucket's object {} is missing", name};
}

Bytes get_needed(Store& store, const std::string& name, std::optional<Range> part) {
  std::optional<Bytes> content = store.get(name, part);
  if (!content) throw missing_object(name);
  return std::move(*content);
}

}  // namespace millpond::bucket
