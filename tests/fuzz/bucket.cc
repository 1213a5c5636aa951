// What comes from a bucket: the server's replies, the objects, and what is in them once they are
// opened. Reading may throw an Error, and must do nothing worse.
#include "input.h"
#include "protocol/keys/secret.h"
#include "tools/bucket/layer.h"
#include "tools/bucket/rounds.h"
#include "tools/bucket/s3_reply.h"
#include "tools/bucket/sealing.h"

namespace millpond::fuzz {
namespace {

using namespace bucket;

// Its listing is one name.
struct OneName final : Store {
  void put(const std::string& /*name*/, ByteSpan /*content*/) override {}
  std::optional<std::string> create(const std::string& /*name*/, ByteSpan /*content*/) override {
    return "";
  }
  std::optional<Bytes> get(const std::string& /*name*/, std::optional<Range> /*part*/) override {
    return content;
  }
  void remove(const std::string& /*name*/) override {}
  bool has_kept_versions() const override { return false; }
  std::vector<Listed> list_versions(const std::string& prefix) override { return list(prefix); }
  void remove_version(const Listed& /*version*/) override {}
  std::vector<Listed> list(const std::string& prefix) override { return {{prefix + name}}; }

  std::string name;
  Bytes content;
};

void reply(Input& input) {
  parse_page(input
                 .mangle(bytes_in("<ListBucketResult><IsTruncated>false</IsTruncated><Contents>"
                                  "<Key>a</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z"
                                  "</LastModified></Contents></ListBucketResult>"))
                 .text());
  Reply refusal{.status = static_cast<long>(input.up_to(599))};
  refusal.body = input.mangle(bytes_in("<Error><Code>A</Code><Message>b</Message></Error>")).text();
  read_complaint(refusal);
  CHECK(!std::string_view(error_for(refusal, {}, "GET", "a").what()).contains('\x1b'));
}

void names(Input& input) {
  OneName store;
  store.name = input
                   .mangle(bytes_in(input.PickValueInArray(
                       {"a/b/1-2-3-4-5", "a/1-2-3/1-2-3-4", "a/1-2-3-4-5-1", "1"})))
                   .text();
  store.content = input.bytes(40);
  list_records(store);
  list_uploads(store);
  list_layers(store);
  list_packs(store);
  list_keys(store);
  list_notices(store);
  latest_round(store);
}

void sealed(Input& input) {
  OneName store;
  Keyring keys(store);
  keys.add({"default"});
  const DiskKey key = DiskKey::from(
      {{}, load<packing::Secret>(bytes_in(millpond::keys::derive_key({}, {}).secret()))});
  pb::PointName given;
  given.set_disk(std::string(1 + input.up_to(100), 'd'));
  if (input.ConsumeBool()) {
    pb::PointName opened;
    open_message(keys, "a", input.mangle(seal_message(key, "a", given)), opened);
    CHECK(opened.disk() == given.disk());
  } else {
    const Bytes pack = input.mangle(seal_pack(key, "a", bytes_in(given.disk())));
    Bytes opened = Bytes::allocate(given.disk().size());
    PackOpener(key, "a", opened.size(), pack).open(0, pack, 0, opened.mutable_data());
    CHECK(opened.text() == given.disk());
  }
}

void layers(Input& input) {
  std::vector<SharedLayer> chain;
  std::vector<Extents> lists;
  while (chain.size() < 3) {
    pb::BucketLayer stored;
    stored.set_size(1000 - input.number(900));
    stored.set_data(std::string(100, 'x'));
    stored.add_packs()->set_bytes(100 + input.number(100));
    stored.mutable_packs(0)->set_key(std::string(input.rarely() ? 1 : sizeof(KeyId), 'k'));
    for (uint64_t count = input.up_to(4); count > 0; --count) {
      stored.add_gaps(input.number(20));
      stored.add_lengths(1 + input.number(50));
      stored.add_sources(input.number(2));
      stored.add_places(input.number(60));
      if (!input.rarely()) stored.add_ages(input.number(2));
    }
    lists.push_back(chain.emplace_back(decode(stored, {}, {}))->changes());
  }
  // Whatever is accepted must be in order, and within its pack.
  uint64_t end = 0;
  for (const Extent& each : overlay(lists)) {
    CHECK(each.offset >= end && each.end() > each.offset);
    CHECK(each.pack == nullptr || each.place + each.length <= each.pack->bytes);
    end = each.end();
  }
}

}  // namespace
}  // namespace millpond::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  using namespace millpond::fuzz;
  Input input(data, size);
  input.PickValueInArray({reply, names, sealed, layers})(input);
  return 0;
} catch (const millpond::Error&) {
  return 0;
}
