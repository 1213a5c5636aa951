#include "manager/etcd/http.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <optional>

#include "runtime/base/address.h"
#include "runtime/base/outcome.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/files.h"
#include "runtime/os/os.h"

namespace millpond::etcd {

namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr long kIdleConnections = 16;

struct Sink {
  std::string* body = nullptr;
  const Http::Drain* drain = nullptr;
};

size_t add_to_body(const char* data, size_t /*one*/, size_t size, void* sink) {
  const auto [body, drain] = *static_cast<Sink*>(sink);
  body->append(data, size);
  return drain == nullptr || (*drain)(*body) ? size : 0;
}

size_t add_field(const char* data, size_t /*one*/, size_t size, void* response) {
  const std::pair<std::string, std::string> field =
      absl::StrSplit(absl::string_view(data, size), absl::MaxSplits(':', 1));
  static_cast<Http::Response*>(response)->fields[field.first] =
      std::string(absl::StripAsciiWhitespace(field.second));
  return size;
}

// libcurl calls this before each sending. If a reused connection dies unanswered it sends the
// request again, although the server may have acted on it.
int send_only_once(void* was_sent, char* /*far*/, char* /*near*/, int /*far_port*/,
                   int /*near_port*/) {
  return std::exchange(*static_cast<bool*>(was_sent), true) ? CURL_PREREQFUNC_ABORT
                                                            : CURL_PREREQFUNC_OK;
}

std::string certificate_of(CURL* easy) {
  curl_certinfo* chain = nullptr;
  curl_easy_getinfo(easy, CURLINFO_CERTINFO, &chain);
  if (chain == nullptr || chain->num_of_certs == 0) return "";
  for (const curl_slist* field = chain->certinfo[0]; field != nullptr; field = field->next) {
    absl::string_view text = field->data;
    if (absl::ConsumePrefix(&text, "Cert:")) return std::string(text);
  }
  return "";
}

// For CURLOPT_RESOLVE, since libcurl would drop an answer that came after its request had ended.
// Empty if the URL has no name.
Task<std::string> resolve_entry(Env& env, std::string url) {
  const std::string address = std::vector<std::string>(absl::StrSplit(url, '/')).at(2);
  std::vector<std::string> hosts = co_await os::hosts_of(env, address);
  for (std::string& host : hosts) host = bracketed(host);
  const bool is_numeric = address.starts_with('[') || address.starts_with(hosts.front() + ":");
  co_return is_numeric ? "" : fmt::format("{}:{}", address, fmt::join(hosts, ","));
}

}  // namespace

// Destroying it abandons the request, and closes its connection if it is unfinished.
struct Http::Transfer {
  explicit Transfer(CURLM* owner) : multi(owner) { CHECK(easy != nullptr); }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() {
    // HTTP/2 would keep a connection that may well be dead.
    if (!result) set(CURLOPT_FORBID_REUSE, 1L);
    curl_multi_remove_handle(multi, easy);
    curl_easy_cleanup(easy);
  }

  void set(CURLoption option, auto value) const {
    CHECK(curl_easy_setopt(easy, option, value) == CURLE_OK);
  }

  CURLM* multi;
  CURL* easy = curl_easy_init();
  std::array<char, CURL_ERROR_SIZE> error{};
  Sink sink;
  std::optional<CURLcode> result;
  Condition finished;
};

Http::Http(Env& env, Credentials credentials, const std::vector<std::string>& headers,
           Version version)
    : env_(env), credentials_(std::move(credentials)), version_(version), pump_(env) {
  os::read_private_file(credentials_.key);
  for (const std::string& path : {credentials_.authority, credentials_.certificate}) {
    os::must(access(path.c_str(), R_OK), "read", path);
  }
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  multi_ = curl_multi_init();
  CHECK(initialised == CURLE_OK && multi_ != nullptr);
  headers_ = curl_slist_append(headers_, "Expect:");  // saves a round trip on large requests
  for (const std::string& header : headers) headers_ = curl_slist_append(headers_, header.c_str());
  curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, on_socket);
  curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
  curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, on_timer);
  curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
  curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, kIdleConnections);
  curl_multi_setopt(multi_, CURLMOPT_PIPELINING, long{CURLPIPE_NOTHING});
  pump_.spawn(pump());
}

Http::~Http() {
  watches_.clear();
  curl_multi_cleanup(multi_);
  curl_slist_free_all(headers_);
}

void Http::set_up(Transfer& transfer, Response& response) const {
  transfer.set(CURLOPT_PRIVATE, &transfer);
  transfer.set(CURLOPT_PROXY, "");
  transfer.set(CURLOPT_HTTP_VERSION,
               long{version_ == Version::k1 ? CURL_HTTP_VERSION_1_1 : CURL_HTTP_VERSION_2TLS});
  transfer.set(CURLOPT_HTTPHEADER, headers_);
  transfer.set(CURLOPT_HEADERFUNCTION, add_field);
  transfer.set(CURLOPT_HEADERDATA, &response);
  transfer.set(CURLOPT_WRITEFUNCTION, add_to_body);
  transfer.set(CURLOPT_WRITEDATA, &transfer.sink);
  transfer.set(CURLOPT_PREREQFUNCTION, send_only_once);
  transfer.set(CURLOPT_PREREQDATA, &response.was_sent);
  transfer.set(CURLOPT_ERRORBUFFER, transfer.error.data());
  transfer.set(CURLOPT_CAINFO, credentials_.authority.c_str());
  transfer.set(CURLOPT_CAPATH, nullptr);  // the system's authorities count for nothing
  transfer.set(CURLOPT_SSLCERT, credentials_.certificate.c_str());
  transfer.set(CURLOPT_SSLKEY, credentials_.key.c_str());
  transfer.set(CURLOPT_NOSIGNAL, 1L);
  transfer.set(CURLOPT_TCP_KEEPALIVE, 1L);
  transfer.set(CURLOPT_CONNECTTIMEOUT_MS, long{kConnectTimeout / 1ms});
}

// Each failure closes one of the connections that were kept.
Task<Http::Response> Http::request(const std::string& url, const std::string* body,
                                   Duration timeout, Sending sending) {
  for (const Time deadline = env_.now() + timeout;; timeout = deadline - env_.now()) {
    Response response = co_await send(url, body, timeout);
    if (sending == Sending::kOnce || !response.old_connection_broke || env_.now() >= deadline) {
      co_return response;
    }
  }
}

Task<Http::Response> Http::send(const std::string& url, const std::string* body, Duration timeout,
                                const Drain* drain) {
  const Time deadline = env_.now() + timeout;
  Response response;
  const Result<std::string> place = co_await attempt(
      with_timeout(env_, std::min(timeout, kConnectTimeout), resolve_entry(env_, url)));
  if (!place) {
    response.body = place.error().what();
    co_return response;
  }
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> places(
      curl_slist_append(nullptr, place->c_str()), curl_slist_free_all);
  Transfer transfer(multi_);
  transfer.sink = {&response.body, drain};
  set_up(transfer, response);
  if (!place->empty()) transfer.set(CURLOPT_RESOLVE, places.get());
  transfer.set(CURLOPT_URL, url.c_str());
  if (body != nullptr) {
    transfer.set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body->size()));
    transfer.set(CURLOPT_POSTFIELDS, body->data());
  } else {
    transfer.set(CURLOPT_CERTINFO, 1L);
  }
  CHECK(curl_multi_add_handle(multi_, transfer.easy) == CURLM_OK);
  co_await transfer.finished.wait_until(deadline);

  if (body == nullptr) response.certificate = certificate_of(transfer.easy);
  if (!transfer.result) {
    response.unfinished =
        std::exchange(response.body, fmt::format("timed out after {} ms", timeout / 1ms));
  } else if (transfer.result == CURLE_OK) {
    curl_easy_getinfo(transfer.easy, CURLINFO_RESPONSE_CODE, &response.status);
  } else if (transfer.result == CURLE_ABORTED_BY_CALLBACK) {
    response.body = "the connection broke";
    response.old_connection_broke = true;
  } else {
    long connections_made = 0;
    curl_easy_getinfo(transfer.easy, CURLINFO_NUM_CONNECTS, &connections_made);
    response.old_connection_broke = response.was_sent && connections_made == 0;
    response.body =
        transfer.error[0] != 0 ? transfer.error.data() : curl_easy_strerror(*transfer.result);
  }
  co_return response;
}

int Http::on_socket(CURL* /*easy*/, int fd, int what, void* self, void* /*unused*/) {
  Http& http = *static_cast<Http*>(self);
  http.watches_.erase(fd);
  if (what == CURL_POLL_REMOVE) return 0;
  Watch& watch = http.watches_.try_emplace(fd, http.env_).first->second;
  watch.events =
      ((what & CURL_POLL_IN) != 0 ? POLLIN : 0) | ((what & CURL_POLL_OUT) != 0 ? POLLOUT : 0);
  watch.waiter.spawn(http.wait_for(fd, watch.events));
  return 0;
}

int Http::on_timer(CURLM* /*multi*/, long milliseconds, void* self) {
  Http& http = *static_cast<Http*>(self);
  http.timer_ = milliseconds < 0 ? kNever : http.env_.now() + milliseconds * 1ms;
  http.changed_.notify_all();
  return 0;
}

// Only the pump lets libcurl act, since that may end any watch, and a task cannot cancel itself.
Task<> Http::wait_for(int fd, int events) {
  const int seen = co_await os::wait_ready(env_, fd, events);
  ready_.emplace_back(fd, ((seen & ~POLLOUT) != 0 ? CURL_CSELECT_IN : 0) |
                              ((seen & POLLOUT) != 0 ? CURL_CSELECT_OUT : 0));
  changed_.notify_all();
}

Task<> Http::pump() {
  int running = 0;
  while (true) {
    if (ready_.empty()) co_await changed_.wait_until(timer_);
    for (const auto& [fd, events] : std::exchange(ready_, {})) {
      curl_multi_socket_action(multi_, fd, events, &running);
      const auto found = watches_.find(fd);
      if (found != watches_.end() && found->second.waiter.empty()) {
        found->second.waiter.spawn(wait_for(fd, found->second.events));
      }
    }
    if (timer_ <= env_.now()) {
      timer_ = kNever;
      curl_multi_socket_action(multi_, CURL_SOCKET_TIMEOUT, 0, &running);
    }
    finish_transfers();
  }
}

void Http::finish_transfers() {
  int left = 0;
  while (const CURLMsg* message = curl_multi_info_read(multi_, &left)) {
    Transfer* transfer = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &transfer);
    transfer->result = message->data.result;
    transfer->finished.notify_all();
  }
}

}  // namespace millpond::etcd
