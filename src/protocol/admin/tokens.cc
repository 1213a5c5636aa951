#include "protocol/admin/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <vector>

#include "runtime/base/error.h"

namespace millpond::admin {
namespace {

// A token's text is "millpond~TENANT~NAME~SECRET".
constexpr std::string_view kTokenMark = "millpond";
constexpr size_t kLongestToken = 300;

}  // namespace

std::string sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(),
         reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

std::string issue_token(pb::Token& token) {
  constexpr int kSecretBytes = 32;
  std::string secret(kSecretBytes, '\0');
  CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(secret.data()), kSecretBytes) == 1);
  std::string text = fmt::format("{}~{}~{}~{}", kTokenMark, token.tenant(), token.name(),
                                 absl::BytesToHexString(secret));
  token.set_digest(sha256(text));
  return text;
}

std::optional<pb::TokenQuery> query_for_token(std::string_view text) {
  if (text.size() > kLongestToken || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    return std::nullopt;
  }
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '~');
  if (parts.size() != 4 || parts[0] != kTokenMark || parts[2].empty()) return std::nullopt;
  pb::TokenQuery query;
  query.set_tenant(parts[1]);
  query.set_name(parts[2]);
  return query;
}

bool is_text_of(const pb::Token& token, std::string_view text) {
  const std::string digest = sha256(text);
  return token.digest().size() == digest.size() &&
         CRYPTO_memcmp(token.digest().data(), digest.data(), digest.size()) == 0;
}

std::string role_name(pb::Token::Role role) {
  return absl::AsciiStrToLower(pb::Token::Role_Name(role));
}

pb::Token::Role parse_role(std::string_view name) {
  for (const pb::Token::Role role : {pb::Token::READER, pb::Token::USER, pb::Token::ADMIN}) {
    if (role_name(role) == name) return role;
  }
  throw Error(Code::kInvalid, "a role is reader, user or admin");
}

}  // namespace millpond::admin
