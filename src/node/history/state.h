// The metadata as it was at one revision: a checkpoint's pages, with the later changes laid over.
#pragma once

#include <absl/container/btree_map.h>

#include "node/history/frames.h"
#include "protocol/meta/history.pb.h"

namespace millpond::history {

// Where a whole copy lies.
struct Layout {
  struct Page {
    Frames::Span span;
    std::string last_key;
  };

  uint64_t checkpoint_blocks() const;
  void add_changes(Frames::Span span);

  pb::Sight sight;          // after the last change
  std::vector<Page> pages;  // but for the empty ones
  std::vector<Frames::Span> changes;
};

// Its calls throw as Frames::read does.
class State {
 public:
  static Task<State> load(Frames& frames, Layout layout);

  const pb::Sight& sight() const { return layout_.sight; }
  Task<pb::HistoryPage> page_after(std::string key) const;

 private:
  State(Frames& frames, Layout layout) : frames_(frames), layout_(std::move(layout)) {}

  Frames& frames_;
  Layout layout_;
  absl::btree_map<std::string, std::optional<pb::Entry>> changed_;  // nothing if erased
};

}  // namespace millpond::history
