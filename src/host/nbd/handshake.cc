#include "host/nbd/handshake.h"

#include <set>

#include "host/nbd/option_exchange.h"
#include "host/nbd/protocol.h"
#include "runtime/io/task_group.h"

namespace millpond::nbd {
namespace {

// Ends one option with an error reply. The handshake goes on.
struct Rejection {
  uint32_t type;
  std::string why;
};

Rejection rejection_for(const Error& error) {
  const bool policy = error.code() == Code::kDenied || error.code() == Code::kBusy ||
                      error.code() == Code::kNotGiven;
  return {policy ? kRepErrPolicy : kRepErrUnknown, error.what()};
}

template <class T>
Task<T> or_reject(Task<T> task) {
  Result<T> result = co_await attempt(std::move(task));
  if (!result) throw rejection_for(result.error());
  co_return std::move(*result);
}

// Takes an option's payload apart.
class Fields {
 public:
  explicit Fields(Bytes payload) : rest_(std::move(payload)) {}

  template <class T>
  T number() {
    return load<Big<T>>(take(sizeof(T)));
  }
  std::string string() {
    const Bytes text = take(number<uint32_t>());
    if (text.size() > kMaxStringBytes) throw Rejection{kRepErrTooBig, "a name is too long"};
    return std::string(text.text());
  }
  void end() const {
    if (!rest_.empty()) throw Rejection{kRepErrInvalid, "the option is too long"};
  }

 private:
  Bytes take(size_t size) {
    if (size > rest_.size()) throw Rejection{kRepErrInvalid, "the option is cut short"};
    return std::exchange(rest_, rest_.slice(size)).slice(0, size);
  }

  Bytes rest_;
};

// The contexts that the client has chosen, which hold only if it goes on to open the same export.
struct Selection {
  std::string name;
  bool allocation = false;
  std::shared_ptr<Bitmap> bitmap{};
  std::optional<Error> refusal{};
};

class Handshake {
 public:
  Handshake(Scheduler& scheduler, Stream& stream, Exports& exports, Duration patience)
      : scheduler_(scheduler),
        stream_(stream),
        exports_(exports),
        option_exchange_(scheduler, stream, patience) {}

  Task<Agreement> run(std::optional<Remote> remote) {
    if (remote) {
      client_flags_ = remote->client_flags;
      remote_ = true;
    } else {
      client_flags_ = co_await option_exchange_.greet();
    }
    while (!served_) {
      try {
        co_await answer(co_await option_exchange_.next());
      } catch (const Rejection& rejection) {
        // This option has no way to report an error.
        if (option_exchange_.option() == kOptExportName)
          throw Error(Code::kInvalid, "{}", rejection.why);
        option_exchange_.reply(rejection.type, {},
                               std::string_view(rejection.why).substr(0, kMaxStringBytes));
      }
    }
    co_return Agreement{std::move(served_), terms_};
  }

 private:
  Task<> answer(std::optional<Bytes> payload) {
    const auto kept = [&] {
      if (!payload) throw Rejection{kRepErrTooBig, "the option is too large"};
      return *payload;
    };
    switch (option_exchange_.option()) {
      case kOptExportName:
        co_return co_await export_name(kept());
      case kOptAbort:
        option_exchange_.reply(kRepAck);
        throw Error(Code::kUnavailable, "the client left");
      case kOptList:  // of nothing, since each name is for one client
        Fields(kept()).end();
        break;
      case kOptInfo:
      case kOptGo:
        co_await info_or_go(Fields(kept()));
        break;
      case kOptStructuredReply:
        Fields(kept()).end();
        terms_.structured_replies = true;
        break;
      case kOptListMetaContext:
      case kOptSetMetaContext:
        if (option_exchange_.option() == kOptSetMetaContext) selection_ = {};
        co_await meta_context(Fields(kept()));
        break;
      case kOptStartTls:
        if (remote_) throw Rejection{kRepErrInvalid, "TLS has been started already"};
        throw Rejection{kRepErrPolicy, "this socket does not offer TLS"};
      default:
        throw Rejection{kRepErrUnsup, "the option is not supported"};
    }
    option_exchange_.reply(kRepAck);
  }

  Task<> export_name(Bytes name) {
    if (name.size() > kMaxStringBytes) throw Rejection{kRepErrTooBig, "the name is too long"};
    co_await open(std::string(name.text()));
    stream_.write(Bytes::copy(bytes_of(details(terms_.info))));
    if ((client_flags_ & kNoZeroes) == 0) stream_.write(Bytes::zeros(kExportReplyPadding));
  }

  Task<> info_or_go(Fields fields) {
    const std::string name = fields.string();
    bool wants_name = false;
    for (auto left = fields.number<uint16_t>(); left > 0; --left) {
      wants_name |= fields.number<uint16_t>() == kInfoName;
    }
    fields.end();

    if (option_exchange_.option() == kOptGo) co_await open(name);
    const ExportInfo info =
        served_ ? terms_.info : co_await or_reject(exports_.describe(name, stream_.peer()));
    if (wants_name) option_exchange_.reply(kRepInfo, bytes_of(Big16(kInfoName)), name);
    // A client that did not ask is served all the same, and gets errors if it misaligns.
    option_exchange_.reply(kRepInfo, bytes_of(InfoBlockSize{}));
    option_exchange_.reply(kRepInfo, bytes_of(InfoExport{.details = details(info)}));
  }

  Task<> meta_context(Fields fields) {
    const bool listing = option_exchange_.option() == kOptListMetaContext;
    if (!listing && !terms_.structured_replies) {
      throw Rejection{kRepErrInvalid, "negotiate structured replies first"};
    }
    const std::string name = fields.string();
    std::set<std::string> queries;
    for (auto left = fields.number<uint32_t>(); left > 0; --left) queries.insert(fields.string());
    fields.end();
    co_await (listing ? list_contexts(name, queries) : select_contexts(name, queries));
  }

  Task<> list_contexts(const std::string& name, const std::set<std::string>& queries) {
    const auto asked = [&](std::string_view context) {
      return queries.empty() || std::ranges::any_of(queries, [&](const std::string& query) {
               return query == context || (query.ends_with(':') && context.starts_with(query));
             });
    };
    std::vector contexts{std::string(kAllocationContext)};
    for (const std::string& base :
         co_await or_reject(exports_.list_bitmaps(name, stream_.peer()))) {
      contexts.push_back(std::string(kBitmapContext) + base);
    }
    for (const std::string& context : contexts) {
      if (asked(context)) option_exchange_.reply(kRepMetaContext, bytes_of(Big32(0)), context);
    }
  }

  // Null for a query that selects nothing, which is no error and leaves the others standing.
  Task<std::unique_ptr<Bitmap>> find_bitmap(Selection& selection, const std::string& query) {
    if (!query.starts_with(kBitmapContext)) co_return nullptr;
    auto found = co_await attempt(
        exports_.open_bitmap(selection.name, query.substr(kBitmapContext.size()), stream_.peer()));
    if (found) co_return std::move(*found);
    const Code code = found.error().code();
    if (code == Code::kNotFound || code == Code::kInvalid) co_return nullptr;
    if (code != Code::kExists) throw rejection_for(found.error());
    selection.refusal = found.error();
    co_return nullptr;
  }

  // A connection gets one bitmap at most.
  Task<> select_contexts(const std::string& name, const std::set<std::string>& queries) {
    Selection selection{.name = name,
                        .allocation = queries.contains(std::string(kAllocationContext))};
    auto bitmap = queries.begin();
    for (; bitmap != queries.end(); ++bitmap) {
      selection.bitmap = co_await find_bitmap(selection, *bitmap);
      if (selection.bitmap) break;
    }
    if (selection.bitmap) selection.refusal.reset();
    if (selection.refusal) {
      // QEMU passes over this refusal, and without its bitmap would then reconnect without end.
      selection_ = {.name = name, .refusal = selection.refusal};
      throw rejection_for(*selection.refusal);
    }
    if (selection.allocation) {
      option_exchange_.reply(kRepMetaContext, bytes_of(Big32(kAllocationContextId)),
                             kAllocationContext);
    }
    if (selection.bitmap)
      option_exchange_.reply(kRepMetaContext, bytes_of(Big32(kBitmapContextId)), *bitmap);
    selection_ = std::move(selection);
  }

  Task<> watch_for_end(bool& has_ended, Condition& changed) {
    try {
      while (!stream_.has(1)) co_await stream_.arrival();
    } catch (const Error&) {
      has_ended = true;
      changed.notify_all();
    }
  }

  // An opening ends when its client leaves. If it went on, it could yet displace another client.
  Task<std::unique_ptr<Opened>> open_while_wanted(std::string name) {
    bool has_left = false;
    std::optional<Result<std::unique_ptr<Opened>>> opened;
    Condition changed;
    TaskGroup tasks(scheduler_);
    tasks.spawn(watch_for_end(has_left, changed));
    terms_.peer = stream_.peer();
    tasks.spawn(deliver(exports_.open(std::move(name), terms_.peer), opened, changed));
    while (!has_left && !opened) co_await changed.wait();
    if (has_left) throw Error(Code::kUnavailable, "the client left");
    if (!*opened) throw rejection_for(opened->error());
    co_return std::move(**opened);
  }

  Task<> open(std::string name) {
    if (selection_.name == name && selection_.refusal) throw rejection_for(*selection_.refusal);
    std::unique_ptr<Opened> opened = co_await open_while_wanted(name);
    if (selection_.name == name && selection_.bitmap &&
        selection_.bitmap->export_id != opened->info().id) {
      throw Rejection{kRepErrUnknown,
                      "the name has passed to another snapshot since its bitmap was chosen"};
    }
    served_ = std::move(opened);
    terms_.info = served_->info();
    if (selection_.name != name) co_return;
    terms_.allocation = selection_.allocation;
    terms_.bitmap = selection_.bitmap;
  }

  ExportReply details(ExportInfo info) const {
    // Every write is durable when answered, so a flush on one connection covers all of them.
    uint16_t flags = kHasFlags | kSendFua | kSendCache;
    if (info.offers_flush) flags |= kSendFlush;
    if (!info.exclusive && (info.read_only || !remote_)) flags |= kCanMultiConn;
    flags |= info.read_only ? kReadOnly : kSendTrim | kSendWriteZeroes | kSendFastZero;
    if (terms_.structured_replies) flags |= kSendDf;
    return {.size = info.size, .flags = flags};
  }

  Scheduler& scheduler_;
  Stream& stream_;
  Exports& exports_;
  OptionExchange option_exchange_;
  bool remote_ = false;

  uint32_t client_flags_ = 0;
  Selection selection_;
  Terms terms_;
  std::unique_ptr<Opened> served_;
};

}  // namespace

Task<Agreement> shake_hands(Scheduler& scheduler, Stream& stream, Exports& exports,
                            Duration patience, std::optional<Remote> remote) {
  Handshake handshake(scheduler, stream, exports, patience);
  co_return co_await handshake.run(remote);
}

}  // namespace millpond::nbd
