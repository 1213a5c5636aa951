#include "tools/bucket/s3.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <condition_variable>
#include <mutex>
#include <random>
#include <set>

#include "protocol/keys/keystore.h"
#include "runtime/os/files.h"
#include "tools/bucket/s3_reply.h"

namespace millpond::bucket {
namespace {

using Easy = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using HeaderList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

constexpr Duration kFirstPause = 20ms;
constexpr Duration kLongestPause = 5s;
// A server that has never answered more likely has another address than is restarting.
constexpr Duration kPatienceWithStranger = 2s;
constexpr long kConnectSeconds = 10;
constexpr long kStalledSeconds = 30;
constexpr size_t kMostReplyBytes = 2 * kGiB;

struct Request {
  const char* method;
  std::string name;  // of the object; empty for the bucket
  std::string query{};
  std::string header{};
  std::optional<ByteSpan> body{};
};

struct Tries {
  std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
  Duration longest_pause = kFirstPause;
};

using Expected = std::initializer_list<std::string_view>;

bool is_final(const Reply& reply, Expected expected) {
  return reply.is_success() || std::ranges::count(expected, reply.code) != 0;
}

std::string percent_encoded(std::string_view text, std::string_view spared) {
  std::string encoded;
  for (const char each : text) {
    if (absl::ascii_isalnum(each) || spared.contains(each)) {
      encoded += each;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(each));
    }
  }
  return encoded;
}

std::string query_value(std::string_view text) { return percent_encoded(text, "-_.~"); }

// Servers ask for it in a bucket whose objects are locked. Empty where MD5 is forbidden.
std::string md5_header(ByteSpan body) {
  std::array<uint8_t, 16> digest{};
  if (EVP_Digest(body.data(), body.size(), digest.data(), nullptr, EVP_md5(), nullptr) != 1) {
    return "";
  }
  return "Content-MD5: " +
         absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

void set(CURL* easy, CURLoption option, auto value) {
  CHECK(curl_easy_setopt(easy, option, value) == CURLE_OK);
}

struct Download {
  CURL* easy;
  std::string& body;
};

size_t take_body(const char* data, size_t /*one*/, size_t size, void* context) {
  const auto& [easy, body] = *static_cast<Download*>(context);
  if (body.empty()) {
    curl_off_t promised = 0;
    curl_easy_getinfo(easy, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &promised);
    body.reserve(std::clamp<curl_off_t>(promised, 0, 16 * kMiB));
  }
  return body.append(data, size).size() > kMostReplyBytes ? 0 : size;
}

size_t take_header(const char* data, size_t /*one*/, size_t size, void* reply) {
  read_header(*static_cast<Reply*>(reply), {data, size});
  return size;
}

int is_stopped(void* stop, curl_off_t /*to_get*/, curl_off_t /*got*/, curl_off_t /*to_send*/,
               curl_off_t /*sent*/) {
  return static_cast<std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

class S3 final : public Store {
 public:
  S3(Options options, std::stop_token stop) : options_(std::move(options)), stop_(std::move(stop)) {
    static const CURLcode kStarted = curl_global_init(CURL_GLOBAL_DEFAULT);
    CHECK(kStarted == CURLE_OK);
    options_.secret_key = secret_key_of(options_);
  }

  void put(const std::string& name, ByteSpan content) override {
    send({.method = "PUT", .name = name, .body = content});
  }

  std::optional<std::string> create(const std::string& name, ByteSpan content) override {
    const Reply reply =
        send({.method = "PUT", .name = name, .header = "If-None-Match: *", .body = content},
             {"PreconditionFailed"});
    return reply.is_success() ? std::optional(reply.etag) : std::nullopt;
  }

  std::optional<Bytes> get(const std::string& name, std::optional<Range> part) override {
    Request request{.method = "GET", .name = name};
    if (part) request.header = fmt::format("Range: bytes={}-{}", part->offset, part->end() - 1);
    Reply reply = fetch(request, {"NoSuchKey", "InvalidRange"});
    if (reply.code == "NoSuchKey") return std::nullopt;
    if (!reply.is_success()) return Bytes();
    auto body = std::make_unique<std::string>(std::move(reply.body));
    const ByteSpan memory = bytes_in(*body);
    Bytes content = Bytes::borrow(memory, [body = std::move(body)] {});
    if (!part || reply.status == 206) return content;
    const uint64_t start = std::min<uint64_t>(part->offset, content.size());
    return content.slice(start, std::min(part->length, content.size() - start));
  }

  void remove(const std::string& name) override {
    if (send({.method = "DELETE", .name = name}, {"NoSuchKey"}).left_deletion) has_kept_ = true;
  }

  std::vector<Listed> list(const std::string& prefix) override {
    return list_pages(prefix, "", SIZE_MAX);
  }

  std::vector<Listed> list_after(const std::string& prefix, const std::string& name) override {
    return list_pages(prefix, name, 1);
  }

  bool has_kept_versions() const override { return has_kept_; }

  std::vector<Listed> list_versions(const std::string& prefix) override {
    const std::string folder = "prefix=" + query_value(options_.prefix + prefix);
    std::vector<Listed> all;
    for (std::string query = folder;;) {
      Page page = get_page(query + "&versions=", PageOf::kVersions);
      std::ranges::move(page.objects, std::back_inserter(all));
      if (page.next.empty()) return all;
      std::string next = fmt::format("key-marker={}&{}", query_value(page.next), folder);
      if (!page.next_version.empty())
        next += "&version-id-marker=" + query_value(page.next_version);
      if (std::exchange(query, next) == next) throw no_listing(Code::kInvalid);
    }
  }

  void remove_version(const Listed& version) override {
    send({.method = "DELETE",
          .name = version.name,
          .query = "?versionId=" + query_value(version.version)},
         {"NoSuchKey", "NoSuchVersion"});
  }

 private:
  std::vector<Listed> list_pages(const std::string& prefix, const std::string& after,
                                 size_t enough) {
    std::vector<Listed> all;
    // libcurl signs the query as it is given, so it must be in order.
    std::string query = "list-type=2&prefix=" + query_value(options_.prefix + prefix);
    if (!after.empty()) query += "&start-after=" + query_value(options_.prefix + after);
    for (std::string token;;) {
      const std::string from =
          token.empty() ? "" : fmt::format("continuation-token={}&", query_value(token));
      Page page = get_page(from + query, PageOf::kObjects);
      if (!token.empty() && page.next == token) throw no_listing(Code::kInvalid);
      std::ranges::move(page.objects, std::back_inserter(all));
      if (page.next.empty() || all.size() >= enough) return all;
      token = page.next;
    }
  }

  Error no_listing(Code code) const {
    return {code, "{} gives no listing as S3 does: check the server, and `endpoint` in [backup]",
            options_.endpoint};
  }

  Page get_page(const std::string& query, PageOf kind) {
    for (Tries tries;;) {
      const Reply reply = send({.method = "GET", .query = "?" + query});
      if (std::optional<Page> page = parse_page(reply.body, kind)) {
        has_listed_ = true;
        for (Listed& each : page->objects) each.name.erase(0, options_.prefix.size());
        return std::move(*page);
      }
      if (!is_broken_page(reply.body)) throw no_listing(Code::kInvalid);
      const bool is_s3 = has_listed_ || reply.body.contains("<ListBucketResult");
      if (!pause(tries, patience(is_s3))) {
        throw no_listing(is_s3 ? Code::kUnavailable : Code::kInvalid);
      }
    }
  }

  // Returns a success, or one of the errors that are `expected`.
  Reply send(const Request& request, Expected expected = {}) {
    Reply reply = last_reply(request, expected, options_.patience);
    if (is_final(reply, expected)) return reply;
    throw error_for(reply, options_, request.method, request.name);
  }

  // As `send`. A server that checks what it stores fails for a rotten object as it does in an
  // outage. So one is damaged if it fails for all the patience, and again after another was read.
  Reply fetch(const Request& request, Expected expected) {
    Reply reply = last_reply(request, expected, patience(!is_noted_damaged(request.name)));
    const bool is_alone = reply.may_be_rot() && can_read_another(request.name);
    if (is_alone) reply = last_reply(request, expected, 0s);
    const bool is_damaged = is_alone && reply.may_be_rot();
    note_damaged(request.name, is_damaged);
    if (is_final(reply, expected)) return reply;
    if (!is_damaged) throw error_for(reply, options_, request.method, request.name);
    throw Error(
        Code::kDamaged, "the bucket's object {} is damaged: the server {}, and gives others",
        request.name,
        reply.is_cut ? "breaks it off" : fmt::format("answers with status {}", reply.status));
  }

  bool can_read_another(const std::string& name) {
    constexpr int kMostTried = 8;
    const Request listing{.method = "GET",
                          .query = "?list-type=2&prefix=" + query_value(options_.prefix)};
    const Page page = parse_page(last_reply(listing, {}, 0s).body).value_or(Page());
    int tried = 0;
    for (const Listed& each : page.objects) {
      const Request other{.method = "GET",
                          .name = each.name.substr(options_.prefix.size()),
                          .header = "Range: bytes=0-0"};
      if (each.size == 0 || other.name == name || is_noted_damaged(other.name)) continue;
      if (last_reply(other, {}, 0s).is_success()) return true;
      if (++tried == kMostTried) break;
    }
    return false;
  }

  bool is_noted_damaged(const std::string& name) {
    const std::lock_guard lock(mutex_);
    return damaged_.contains(name);
  }

  void note_damaged(const std::string& name, bool is_damaged) {
    const std::lock_guard lock(mutex_);
    is_damaged ? void(damaged_.insert(name)) : void(damaged_.erase(name));
  }

  Reply last_reply(const Request& request, Expected expected, Duration most) {
    const HeaderList headers = headers_of(request);
    for (Tries tries;;) {
      if (stop_.stop_requested()) throw Error(Code::kUnavailable, "the transfer was called off");
      Reply reply = send_once(request, headers.get());
      if (is_final(reply, expected) || !reply.may_pass() ||
          !pause(tries, std::min(most, patience(has_connected_)))) {
        return reply;
      }
    }
  }

  Duration patience(bool is_trusted) const {
    return is_trusted ? options_.patience : std::min(options_.patience, kPatienceWithStranger);
  }

  // False if the time is up.
  bool pause(Tries& tries, Duration most) {
    if (std::chrono::steady_clock::now() - tries.began >= most) return false;
    pause_up_to(tries.longest_pause);
    tries.longest_pause = std::min(2 * tries.longest_pause, kLongestPause);
    return true;
  }

  // At random, so that those who were throttled together do not return together.
  void pause_up_to(Duration longest) {
    thread_local std::minstd_rand random(std::random_device{}());
    const Duration pause(
        std::uniform_int_distribution(longest.count() / 2, longest.count())(random));
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop_, pause, [] { return false; });
  }

  HeaderList headers_of(const Request& request) const {
    // Without TLS, only the hash keeps the server from storing what was damaged on the way.
    std::string hash = "UNSIGNED-PAYLOAD";
    if (!options_.endpoint.starts_with("https:")) {
      const ByteSpan body = request.body.value_or(bytes_in(""));
      hash = absl::BytesToHexString(
          keys::digest_of({reinterpret_cast<const char*>(body.data()), body.size()}));
    }
    curl_slist* list = curl_slist_append(nullptr, ("x-amz-content-sha256: " + hash).c_str());
    if (request.body) list = curl_slist_append(list, "Content-Type: application/octet-stream");
    for (const std::string& more :
         {request.body ? md5_header(*request.body) : "", request.header}) {
      if (!more.empty()) list = curl_slist_append(list, more.c_str());
    }
    return {list, curl_slist_free_all};
  }

  Reply send_once(const Request& request, curl_slist* headers) {
    Easy held = take_connection();
    CURL* easy = held.get();
    Reply reply;
    Download download{easy, reply.body};
    std::array<char, CURL_ERROR_SIZE> error{};
    const std::string path =
        request.name.empty() ? "" : percent_encoded("/" + options_.prefix + request.name, "-_.~/");
    set(easy, CURLOPT_URL,
        fmt::format("{}/{}{}{}", options_.endpoint, options_.bucket, path, request.query).c_str());
    set(easy, CURLOPT_CUSTOMREQUEST, request.method);
    set(easy, CURLOPT_HTTPHEADER, headers);
    set(easy, CURLOPT_WRITEDATA, &download);
    set(easy, CURLOPT_HEADERFUNCTION, take_header);
    set(easy, CURLOPT_HEADERDATA, &reply);
    set(easy, CURLOPT_ERRORBUFFER, error.data());
    if (request.body) {
      set(easy, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
      set(easy, CURLOPT_POSTFIELDS, (request.body->empty() ? bytes_in("") : *request.body).data());
    }
    const CURLcode result = curl_easy_perform(easy);
    long sent = 0;
    curl_easy_getinfo(easy, CURLINFO_REQUEST_SIZE, &sent);
    if (sent != 0) has_connected_ = true;
    curl_easy_getinfo(easy, CURLINFO_RESPONSE_CODE, &reply.status);
    if (result == CURLE_OK) {
      if (!reply.is_success()) read_complaint(reply);
    } else {
      reply.is_cut =
          reply.is_success() && (result == CURLE_PARTIAL_FILE || result == CURLE_RECV_ERROR);
      reply.status = 0;
      reply.message = error[0] != 0 ? error.data() : curl_easy_strerror(result);
    }
    curl_easy_reset(easy);  // which keeps its connection
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(held));
    return reply;
  }

  Easy take_connection() {
    Easy held(nullptr, curl_easy_cleanup);
    if (const std::lock_guard lock(mutex_); !idle_.empty()) {
      held = std::move(idle_.back());
      idle_.pop_back();
    }
    if (!held) held.reset(curl_easy_init());
    CURL* easy = held.get();
    set(easy, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
    set(easy, CURLOPT_USERNAME, options_.access_key.c_str());
    set(easy, CURLOPT_PASSWORD, options_.secret_key.c_str());
    set(easy, CURLOPT_PROXY, "");
    set(easy, CURLOPT_PATH_AS_IS, 1L);
    set(easy, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(easy, CURLOPT_NOSIGNAL, 1L);
    set(easy, CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
    set(easy, CURLOPT_LOW_SPEED_LIMIT, 1L);
    set(easy, CURLOPT_LOW_SPEED_TIME, kStalledSeconds);
    set(easy, CURLOPT_BUFFERSIZE, long{120 * kKiB});
    set(easy, CURLOPT_WRITEFUNCTION, take_body);
    set(easy, CURLOPT_NOPROGRESS, 0L);
    set(easy, CURLOPT_XFERINFOFUNCTION, is_stopped);
    set(easy, CURLOPT_XFERINFODATA, &stop_);
    if (!options_.ca_text.empty()) {
      curl_blob text{options_.ca_text.data(), options_.ca_text.size(), CURL_BLOB_NOCOPY};
      set(easy, CURLOPT_CAINFO_BLOB, &text);
      set(easy, CURLOPT_CAPATH, nullptr);
    } else if (!options_.ca_file.empty()) {
      set(easy, CURLOPT_CAINFO, options_.ca_file.c_str());
      set(easy, CURLOPT_CAPATH, nullptr);
    }
    return held;
  }

  Options options_;
  std::stop_token stop_;
  std::atomic<bool> has_connected_ = false;
  std::atomic<bool> has_listed_ = false;
  std::atomic<bool> has_kept_ = false;
  std::mutex mutex_;
  std::set<std::string> damaged_;  // at their last get. The next waits less for them
  std::vector<Easy> idle_;
};

}  // namespace

std::string secret_key_of(const Options& options) {
  if (!options.secret_key.empty()) return options.secret_key;
  std::string key(absl::StripAsciiWhitespace(os::read_private_file(options.secret_key_file)));
  if (key.empty() || !std::ranges::all_of(key, absl::ascii_isprint)) {
    throw Error(Code::kInvalid, "{} must hold the bucket's secret key, and nothing else",
                options.secret_key_file);
  }
  return key;
}

std::shared_ptr<Store> open_s3(const Options& options, std::stop_token stop) {
  return std::make_shared<S3>(options, std::move(stop));
}

}  // namespace millpond::bucket
