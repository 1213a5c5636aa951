#include "node/history/state.h"

#include "node/history/frame.pb.h"
#include "protocol/cluster/history.h"

namespace millpond::history {
namespace {

constexpr uint64_t kBlocksReadAtOnce = 64;

template <class Message>
Message parsed(std::string_view bytes) {
  Message message;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return message;
  throw Error(Code::kDamaged, "a frame cannot be parsed");
}

}  // namespace

uint64_t Layout::checkpoint_blocks() const {
  uint64_t blocks = 0;
  for (const Page& page : pages) blocks += page.span.count;
  return blocks;
}

void Layout::add_changes(Frames::Span span) {
  if (!changes.empty() && changes.back().end() == span.first &&
      changes.back().count < kBlocksReadAtOnce) {
    changes.back().count += span.count;
  } else {
    changes.push_back(span);
  }
}

Task<State> State::load(Frames& frames, Layout layout) {
  State state(frames, std::move(layout));
  for (const Frames::Span span : state.layout_.changes) {
    for (const Bytes& bytes : co_await frames.read(span)) {
      const auto frame = parsed<pb::HistoryFrame>(bytes.text());
      for (const std::string& each : frame.append().changes()) {
        auto change = parsed<pb::Change>(each);
        for (const std::string& key : change.erases()) state.changed_[key].reset();
        for (pb::Entry& put : *change.mutable_puts()) {
          put.set_revision(change.revision());
          state.changed_[put.key()].emplace().Swap(&put);
        }
      }
    }
  }
  co_return state;
}

Task<pb::HistoryPage> State::page_after(std::string key) const {
  pb::HistoryPage page;
  size_t bytes = 0;
  const auto add = [&](std::optional<pb::Entry> entry) {
    if (!entry) return;
    bytes += entry->ByteSizeLong();
    *page.add_entries() = std::move(*entry);
    page.set_more(bytes >= cluster::kHistoryPageBytes);
  };
  auto change = changed_.upper_bound(key);
  auto old = std::ranges::upper_bound(layout_.pages, key, {}, &Layout::Page::last_key);
  for (; old != layout_.pages.end() && !page.more(); ++old) {
    const auto frame = parsed<pb::HistoryFrame>((co_await frames_.read(old->span)).front().text());
    auto stored = parsed<pb::HistoryPage>(frame.fill().page());
    for (pb::Entry& entry : *stored.mutable_entries()) {
      if (entry.key() <= key) continue;
      bool is_changed = false;
      for (; change != changed_.end() && change->first <= entry.key() && !page.more(); ++change) {
        is_changed = change->first == entry.key();
        add(change->second);
      }
      if (page.more()) co_return page;
      if (!is_changed) add(std::move(entry));
    }
    // To end where a stored page does spares reading the next one twice.
    page.set_more(bytes >= cluster::kHistoryPageBytes / 2);
  }
  for (; change != changed_.end() && !page.more(); ++change) add(change->second);
  co_return page;
}

}  // namespace millpond::history
