// A node's copy of the metadata's history, as a server and as a reader of its drive. Any request
// may be refused. The process must survive, and answer each.
#include "protocol/cluster/history.h"
#include "input.h"
#include "node/history/copy.h"
#include "sim/world/world.h"

namespace millpond::fuzz {
namespace {

std::string mostly_valid(Input& input, const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  return input.rarely() ? std::string(input.mangle(bytes_in(bytes)).text()) : bytes;
}

void draw_entries(Input& input, google::protobuf::RepeatedPtrField<pb::Entry>& entries) {
  for (uint64_t left = input.up_to(3); left > 0; --left) {
    pb::Entry& entry = *entries.Add();
    entry.set_key(std::string(input.bytes(2).text()));
    entry.mutable_value()->resize(input.up_to(input.rarely() ? 300 * kKiB : 100));
  }
}

Task<> give_checkpoint(Input& input, history::Copy& copy, pb::Sight sight) {
  pb::HistoryFill fill;
  *fill.mutable_sight() = sight;
  fill.set_id(input.up_to(3));
  for (uint64_t left = 1 + input.up_to(2); left > 0; --left) {
    pb::HistoryPage page;
    draw_entries(input, *page.mutable_entries());
    page.set_more(left > 1);
    fill.set_page(mostly_valid(input, page));
    co_await copy.fill(fill);
    fill.set_number(fill.number() + 1);
  }
}

Task<> give_changes(Input& input, history::Copy& copy, pb::Sight sight) {
  pb::HistoryAppend append;
  *append.mutable_sight() = sight;
  for (uint64_t left = 1 + input.up_to(2); left > 0; --left) {
    pb::Change change;
    draw_entries(input, *change.mutable_puts());
    change.add_erases(std::string(input.bytes(2).text()));
    append.add_changes(mostly_valid(input, change));
  }
  co_await copy.append(append);
}

Task<> read_back(history::Copy& copy, pb::Sight sight) {
  pb::HistoryRead request;
  *request.mutable_sight() = sight;
  for (int pages = 0; pages < 3; ++pages) {
    request.set_after(cluster::last_key_of(co_await copy.read(request)));
  }
}

Task<> run_node(Input& input, Env& env) {
  const auto pool = co_await poolstore::Store::open(env, "pool", 8 * kMiB);
  co_await pool->join_cluster(1);
  history::Copy copy(env, *pool);
  for (uint64_t left = 1 + input.up_to(16); left > 0; --left) {
    pb::HistoryQuery query;
    if (input.rarely()) query.set_least_leap(input.up_to(2));
    const pb::Sight held = (co_await copy.describe(query)).sight();
    pb::Sight next = held;
    next.set_cluster(1);
    next.set_revision(static_cast<int64_t>(held.revision() + (1 + input.number(0))));
    if (input.rarely()) next.set_leap(input.up_to(2));
    co_await attempt(read_back(copy, held));
    const bool fills = held.revision() == 0 || input.rarely();
    co_await attempt(fills ? give_checkpoint(input, copy, next) : give_changes(input, copy, next));
    if (!input.rarely()) continue;
    co_await env.sleep(1min);
    co_await attempt(copy.drop(next));
  }
}

// Headers lie at the starts of blocks.
void damage_headers(Input& input, sim::Drive& drive) {
  std::vector<uint64_t> used;
  for (const auto& [index, block] : drive.save().blocks) {
    if (!block.empty()) used.push_back(index * kBlockBytes);
  }
  for (uint64_t left = input.up_to(8); left > 0 && !used.empty(); --left) {
    drive.flip_bit(used[input.up_to(used.size() - 1)] + input.up_to(95),
                   static_cast<int>(input.up_to(7)));
  }
}

}  // namespace
}  // namespace millpond::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace millpond;
  fuzz::Input input(data, size);
  sim::World world;
  sim::Process& node = world.process("node");
  for (int boots = 0; boots < 3; ++boots) {
    std::ignore = world.run(node, attempt(fuzz::run_node(input, node.env())), 1h);
    node.cut_power();
    fuzz::damage_headers(input, node.drive("pool"));
  }
  return 0;
}
