#include "protocol/meta/pages.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <string_view>

namespace millpond::meta {
namespace {

constexpr size_t kDigitsOfAnId = 16;
// A range is meant to hold this many pages, so that few pages are short.
constexpr double kPagesInARange = 1.25;
constexpr double kMostWidening = 16;

struct KeyWithId {
  std::string_view stem;
  uint64_t id = 0;
};

// The first part of it that is an id.
std::optional<KeyWithId> split_at_id(std::string_view key) {
  for (size_t at = key.find('/'); at != std::string_view::npos; at = key.find('/', at + 1)) {
    const std::string_view digits = key.substr(at + 1, kDigitsOfAnId);
    if (digits.size() < kDigitsOfAnId ||
        digits.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
      continue;
    }
    KeyWithId split{key.substr(0, at + 1)};
    std::from_chars(digits.data(), digits.data() + digits.size(), split.id, 16);
    return split;
  }
  return std::nullopt;
}

}  // namespace

Pages::Pages(std::string first) : end_("\xff") {
  range_.set_begin(std::move(first));
  range_.set_end(end_);
  range_.set_limit(kKeys);
}

pb::ReadRequest Pages::request() const {
  pb::ReadRequest request;
  *request.add_ranges() = range_;
  return request;
}

void Pages::turn(const pb::RangeResult& page) {
  if (page.more() && !page.entries().empty()) {
    const std::string& last = page.entries().rbegin()->key();
    const size_t slash = last.find('/');
    range_.set_begin(last + '\0');
    folder_end_ = slash == std::string::npos ? end_ : last.substr(0, slash) + char{'/' + 1};
    window_ = window_after(page);
  } else {
    range_.set_begin(range_.end());
    if (window_) {
      window_->first += static_cast<uint64_t>(window_->ids);
      const double wanted = kPagesInARange * range_.limit();
      window_->ids *= wanted / std::max<double>(page.entries_size(), wanted / kMostWidening);
    }
  }
  range_.set_end(std::min(next_end(), end_));
}

// Nothing unless the second half of the page has ids.
std::optional<Pages::Window> Pages::window_after(const pb::RangeResult& page) const {
  const int half = page.entries_size() / 2;
  const auto middle = split_at_id(page.entries(half).key());
  const auto last = split_at_id(page.entries().rbegin()->key());
  if (!middle || !last || middle->stem != last->stem) return std::nullopt;
  const double apart = static_cast<double>(last->id - middle->id) / (page.entries_size() - half);
  return Window{std::string(last->stem), last->id, 1 + kPagesInARange * range_.limit() * apart};
}

std::string Pages::next_end() {
  if (window_) {
    window_->ids = std::max(window_->ids, 1.0);
    if (window_->ids < static_cast<double>(UINT64_MAX - window_->first)) {
      return fmt::format("{}{:016x}", window_->stem,
                         window_->first + static_cast<uint64_t>(window_->ids));
    }
    window_.reset();
  }
  return range_.begin() < folder_end_ ? folder_end_ : end_;
}

}  // namespace millpond::meta
