#include "host/appender/survey.h"

#include "protocol/log/listing.h"
#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

constexpr Duration kSurveyTimeout = log::kLease + 2s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kLongSurvey = 15s;

struct Inquiry {
  Links& links;
  meta::Client meta;
  pb::SurveyRequest request;
  const Unreadable& unreadable;
  uint64_t& bytes_read;
  Testimonies testimonies;
  Condition heard;
};

// The directory will not do by itself, since the node may have come back.
Task<bool> is_skipped(Inquiry& inquiry, NodeId node) {
  const pb::NodeView* view = inquiry.links.directory().node(node);
  if (view == nullptr || !view->node().is_skipped()) co_return false;
  meta::Reader reader = meta::Reader::certain(inquiry.meta, meta::Urgency::kUrgent);
  const auto now = co_await reader.get(meta::nodes() / view->node().name());
  co_return now && now->record.is_skipped();
}

Task<Testimony> ask(Inquiry& inquiry, NodeId node) {
  if (co_await is_skipped(inquiry, node)) co_return Testimony{.gone = true, .skipped = true};
  if (inquiry.links.directory().node(node) == nullptr &&
      !(co_await registered_nodes(inquiry.meta)).contains(node)) {
    probe("survey.node_gone");
    co_return Testimony{.gone = true};
  }
  rpc::Caller& caller = inquiry.links.log_to_survey(node);
  caller.vouch(
      log::right_to(inquiry.request.successor().disk(), inquiry.request.successor().term()));
  const pb::SurveyReply reply = co_await caller.call(log::kSurvey, inquiry.request, kSurveyTimeout);
  if (reply.node() != node) throw Error(Code::kUnavailable, "another node answered");
  const Bytes headers = log::headers_of(reply);
  inquiry.bytes_read += headers.size();
  Testimony testimony{.boot = reply.boot(),
                      .log = reply.log(),
                      .damaged = reply.damaged(),
                      .whole_since_boot = reply.whole_since_boot(),
                      .unbroken = reply.unbroken()};
  for (const pb::RecordName& last : reply.acknowledged()) {
    testimony.acknowledged[last.epoch()] = last.seq();
  }
  for (const pb::RecordName& last : reply.torn()) testimony.torn[last.epoch()] = last.seq();
  for (size_t at = 0; at < headers.size(); at += sizeof(log::RecordHeader)) {
    const log::RecordHeader header = log::parse_header(ByteSpan(headers).subspan(at));
    if (inquiry.unreadable.contains({node, header.seq})) {
      testimony.damaged = true;
      testimony.whole_since_boot = false;
      if (!reply.damaged()) testimony.unread = std::max(testimony.unread, header.seq);
    } else {
      testimony.headers.push_back(header);
    }
  }
  co_return testimony;
}

Task<> keep_asking(Inquiry& inquiry, NodeId node) {
  for (;;) {
    Result<Testimony> testimony = co_await attempt(ask(inquiry, node));
    // A node that is skipped may yet come back.
    inquiry.testimonies.erase(node);
    const bool is_skipped = testimony && testimony->skipped;
    if (testimony) {
      inquiry.testimonies.emplace(node, std::move(*testimony));
      inquiry.heard.notify_all();
      if (!is_skipped) co_return;
    }
    co_await inquiry.links.env().sleep(is_skipped ? kSurveyTimeout : kRetryPause);
  }
}

}  // namespace

Task<History> survey(Links& links, meta::Client meta, const pb::Disk& disk,
                     const Unreadable& unreadable, uint64_t& bytes_read,
                     std::function<Task<>(NodeId)> on_delay) {
  Inquiry inquiry{.links = links, .meta = meta, .unreadable = unreadable, .bytes_read = bytes_read};
  inquiry.request.mutable_successor()->set_disk(disk.id());
  inquiry.request.mutable_successor()->set_term(disk.term());
  inquiry.request.set_after(disk.destaged());
  inquiry.request.set_takes_packed(true);

  TaskGroup requesters(links.env());
  for (const NodeId node : members_of(disk)) requesters.spawn(keep_asking(inquiry, node));
  for (Time late = links.env().now() + kLongSurvey;;) {
    if (std::optional<History> history = judge(disk, links.copies(), inquiry.testimonies)) {
      co_return std::move(*history);
    }
    if (co_await inquiry.heard.wait_until(late)) continue;
    late = kNever;
    std::set<NodeId> silent = members_of(disk);
    for (const auto& [node, testimony] : inquiry.testimonies) {
      if (!testimony.skipped) silent.erase(node);
    }
    if (!silent.empty()) co_await on_delay(*silent.begin());
  }
}

Task<std::set<NodeId>> registered_nodes(meta::Client meta) {
  meta::Reader reader = meta::Reader::certain(meta, meta::Urgency::kUrgent);
  std::set<NodeId> nodes;
  for (const auto& node : co_await reader.list(meta::nodes())) nodes.insert(node.record.id());
  co_return nodes;
}

}  // namespace millpond::appender
