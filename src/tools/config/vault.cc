#include "tools/config/vault.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>
#include <regex>

#include "runtime/os/files.h"
#include "tools/config/section.h"

namespace millpond::config {
namespace {

constexpr long kVaultTimeoutMs = 3000;
constexpr size_t kMostVaultReplyBytes = 1 << 20;

size_t take_vault_reply(const char* data, size_t /*one*/, size_t size, void* text) {
  auto& reply = *static_cast<std::string*>(text);
  return reply.append(data, size).size() > kMostVaultReplyBytes ? 0 : size;
}

// Empty unless the reply is one of Vault's errors, which hold no secret.
std::string vaults_complaint(const std::string& reply) {
  const auto parsed = nlohmann::json::parse(reply, nullptr, false);
  return parsed.contains("errors") && !parsed["errors"].empty() ? parsed["errors"].dump() : "";
}

}  // namespace

Vault::Vault(const Section& section) {
  section.allow({"address", "mount", "path", "token_file", "ca_file"});
  address_ = section.text("address");
  if (address_.ends_with('/')) address_.pop_back();
  const std::regex origin(
      R"((https://[\w.:\[\]-]+|http://(127\.0\.0\.1|localhost|\[::1\]))(:\d+)?)");
  if (!std::regex_match(address_, origin)) {
    section.refuse("address", "write it as https://HOST:PORT; http is only for loopback");
  }
  mount_ = section.text("mount", "secret");
  path_ = section.text("path");
  for (const auto& [key, value] : {std::pair("mount", mount_), std::pair("path", path_)}) {
    if (!std::regex_match(value, std::regex(R"(\w[\w.-]*(/\w[\w.-]*)*)"))) {
      section.refuse(key, "use letters, digits, '-', '_' and '.', with '/' between its parts");
    }
  }
  token_file_ = section.path("token_file", "vault.token");
  if (section.has("ca_file")) ca_file_ = section.path("ca_file");
}

std::string Vault::name() const {
  return fmt::format("{}/{} in Vault at {}", mount_, path_, address_);
}

std::string Vault::request(const char* operation, const std::string& body) const {
  // An agent may renew it at any time.
  const std::string token(absl::StripAsciiWhitespace(os::read_private_file(token_file_)));
  if (token.empty() || !std::ranges::all_of(token, absl::ascii_isgraph)) {
    throw Error(Code::kInvalid, "{} holds no token for Vault", token_file_);
  }
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy(curl_easy_init(),
                                                                 curl_easy_cleanup);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, ("X-Vault-Token: " + token).c_str()), curl_slist_free_all);
  const auto set = [&](CURLoption option, auto value) {
    CHECK(curl_easy_setopt(easy.get(), option, value) == CURLE_OK);
  };
  std::string reply;
  std::array<char, CURL_ERROR_SIZE> error{};
  set(CURLOPT_URL, fmt::format("{}/v1/{}/{}/{}", address_, mount_, operation, path_).c_str());
  set(CURLOPT_PROXY, "");
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_WRITEFUNCTION, take_vault_reply);
  set(CURLOPT_WRITEDATA, &reply);
  set(CURLOPT_ERRORBUFFER, error.data());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_TIMEOUT_MS, kVaultTimeoutMs);
  if (!body.empty()) set(CURLOPT_POSTFIELDS, body.c_str());
  if (!ca_file_.empty()) {
    set(CURLOPT_CAINFO, ca_file_.c_str());
    set(CURLOPT_CAPATH, nullptr);
  }
  if (curl_easy_perform(easy.get()) != CURLE_OK) {
    throw Error(Code::kUnavailable, "cannot reach {}: {}", name(), error.data());
  }
  long status = 0;
  curl_easy_getinfo(easy.get(), CURLINFO_RESPONSE_CODE, &status);
  const std::string complaint = vaults_complaint(reply);
  if (status / 100 == 2 || (status == 404 && body.empty() && complaint.empty())) return reply;
  throw Error(status == 403 ? Code::kDenied : Code::kUnavailable, "{} is refused with status {} {}",
              name(), status, complaint);
}

Vault::Version Vault::read() const try {
  const auto secret = nlohmann::json::parse(request("data")).value("data", nlohmann::json());
  if (secret.is_null()) return {};
  Version version{.number = secret.at("metadata").at("version")};
  if (!secret.at("data").is_null()) version.fields = secret.at("data");
  return version;
} catch (const nlohmann::json::exception&) {
  throw Error(Code::kInvalid, "{} is no secret of the key-value engine, version 2", name());
}

void Vault::write(const Fields& fields, int latest) const {
  request("data", nlohmann::json{{"options", {{"cas", latest}}}, {"data", fields}}.dump());
}

void Vault::destroy_versions_before(int number) const {
  if (number <= 1) return;
  std::vector<int> earlier(number - 1);
  std::iota(earlier.begin(), earlier.end(), 1);
  request("destroy", nlohmann::json{{"versions", earlier}}.dump());
}

}  // namespace millpond::config
