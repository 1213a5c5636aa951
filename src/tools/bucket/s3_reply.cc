#include "tools/bucket/s3_reply.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <pugixml.hpp>

namespace millpond::bucket {
namespace {

std::string printable(std::string text) {
  std::erase_if(text, [](char each) { return !absl::ascii_isprint(each); });
  return text.substr(0, 300);
}

// Servers differ in where they put it in quotes.
std::string bare_etag(std::string text) {
  std::erase_if(text, [](char each) { return each == '"' || !absl::ascii_isgraph(each); });
  return text;
}

bool is_full(const Reply& reply) {
  return reply.status == 507 || reply.code.contains("QuotaExceeded");
}

std::string remedy_for(const Reply& reply, const Options& options) {
  if (reply.code == "SignatureDoesNotMatch") {
    return fmt::format("the secret key is not that of {}: check `secret_key_file` in [backup]",
                       options.access_key);
  }
  if (reply.code == "InvalidAccessKeyId") return "check `access_key` in [backup]";
  if (reply.code == "NoSuchBucket") return "create the bucket, or check `bucket` in [backup]";
  if (reply.code == "RequestTimeTooSkewed") return "set this machine's clock";
  if (reply.code == "AccessDenied") {
    return fmt::format("let {} list the bucket, and get, put and delete its objects",
                       options.access_key);
  }
  if (is_full(reply)) {
    return "raise the bucket's quota, or make room with `millpond backup rm --removed` or "
           "`millpond backup rm NAME --all`, which need none";
  }
  if (reply.code == "InvalidObjectState") {
    return "bring the object back from the archive, and let no lifecycle rule move objects there";
  }
  if (reply.code == "NotImplemented") return "backups need a server that takes If-None-Match";
  if (reply.status / 100 == 3 || reply.code == "AuthorizationHeaderMalformed") {
    return "check `endpoint` and `region` in [backup]";
  }
  return reply.code.empty() ? "check the server, and `endpoint` in [backup]" : "";
}

}  // namespace

bool Reply::may_pass() const {
  const bool is_lasting = status == 501 || status == 507;  // not implemented, or full
  return status == 0 || status == 408 || status == 429 || (status >= 500 && !is_lasting) ||
         code == "ConditionalRequestConflict" || code == "OperationAborted" ||
         code == "RequestTimeout" || code == "IncompleteBody" ||
         code == "XAmzContentSHA256Mismatch" || code == "BadDigest";
}

void read_complaint(Reply& reply) {
  pugi::xml_document document;
  document.load_buffer(reply.body.data(), reply.body.size());
  reply.code = printable(document.child("Error").child_value("Code"));
  reply.message = printable(document.child("Error").child_value("Message"));
}

void read_header(Reply& reply, std::string_view line) {
  if (absl::AsciiStrToLower(std::string(line)).starts_with("x-amz-delete-marker: true")) {
    reply.left_deletion = true;
  }
  constexpr std::string_view kName = "etag:";
  if (absl::AsciiStrToLower(std::string(line.substr(0, kName.size()))) != kName) return;
  reply.etag = bare_etag(std::string(line.substr(kName.size())));
}

Error error_for(const Reply& reply, const Options& options, std::string_view method,
                const std::string& name) {
  std::string text = fmt::format("the bucket {} at {}", options.bucket, options.endpoint);
  if (reply.is_cut) {
    text += fmt::format(" breaks off {}: {}", name.empty() ? "a listing" : name, reply.message);
  } else if (reply.status == 0) {
    text = fmt::format("cannot reach {}: {}", text, reply.message);
  } else {
    text +=
        fmt::format(" answers {} with status {}",
                    name.empty() ? "a listing" : fmt::format("{} {}", method, name), reply.status);
    if (!reply.code.empty()) text += fmt::format(" ({}: {})", reply.code, reply.message);
  }
  if (const std::string remedy = remedy_for(reply, options); !remedy.empty()) text += "; " + remedy;
  if (reply.may_pass()) return {Code::kUnavailable, "{}", text};
  if (is_full(reply)) return {Code::kNoSpace, "{}", text};
  if (reply.code == "InvalidObjectState") return {Code::kDamaged, "{}", text};
  return {reply.status == 403 ? Code::kDenied : Code::kInvalid, "{}", text};
}

std::optional<Page> parse_page(std::string_view body, PageOf kind) {
  pugi::xml_document document;
  if (!document.load_buffer(body.data(), body.size())) return std::nullopt;
  const bool of_versions = kind == PageOf::kVersions;
  const pugi::xml_node root =
      document.child(of_versions ? "ListVersionsResult" : "ListBucketResult");
  Page page;
  if (const std::string_view is_cut = root.child_value("IsTruncated"); is_cut != "false") {
    page.next = root.child_value(of_versions ? "NextKeyMarker" : "NextContinuationToken");
    page.next_version = root.child_value("NextVersionIdMarker");
    if (page.next.empty()) return std::nullopt;
  }
  for (const pugi::xml_node each : root.children()) {
    const std::string_view tag = each.name();
    const bool is_deletion = tag == "DeleteMarker";
    if (tag != (of_versions ? "Version" : "Contents") && !is_deletion) continue;
    Listed& object = page.objects.emplace_back(each.child_value("Key"));
    object.version = each.child_value("VersionId");
    object.is_deletion = is_deletion;
    if (is_deletion) continue;
    absl::Time modified;
    if (!absl::SimpleAtoi(each.child_value("Size"), &object.size) ||
        !absl::ParseTime(absl::RFC3339_full, each.child_value("LastModified"), &modified,
                         nullptr)) {
      return std::nullopt;
    }
    object.modified = absl::ToUnixSeconds(modified);
    object.etag = bare_etag(each.child_value("ETag"));
  }
  return page;
}

bool is_broken_page(std::string_view body) {
  pugi::xml_document document;
  return !document.load_buffer(body.data(), body.size()) || !document.child("Error").empty();
}

}  // namespace millpond::bucket
