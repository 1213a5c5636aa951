// The HTTP API's tokens and idempotency keys. Call the methods through admin::Client.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/admin/tokens.pb.h"
#include "runtime/base/units.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// A token is trusted for this long from the moment at which its record was asked for.
inline constexpr Duration kTokenLease = 1s;

inline constexpr rpc::Method<pb::TokenRequest, pb::Token> kCreateToken{0x0a82};
// Returns once no manager admits a call with it.
inline constexpr rpc::Method<pb::TokenRequest, pb::AdminDone> kRemoveToken{0x0a83};
// By tenant and name, without those of removed tenants.
inline constexpr rpc::Method<pb::TokenQuery, pb::TokenList> kListTokens{0x0a84};

// Stores the call unless its key has one, or else passes the turn if asked to. Gives what the key
// has then. Use KeyedAttempt for both of these.
inline constexpr rpc::Method<pb::KeyedCallRequest, pb::KeyedCallReply> kBeginKeyedCall{0x0a85};
// Stores its answer, if it has none and the attempt has the turn. Gives what the key has then.
inline constexpr rpc::Method<pb::KeyedCallRequest, pb::KeyedCallReply> kEndKeyedCall{0x0a86};

std::string sha256(std::string_view bytes);

// Draws the text that its bearer sends, and sets its digest. The text is stored nowhere.
std::string issue_token(pb::Token& token);
// Which record to compare `text` with. Nothing if it has not the form of a token.
std::optional<pb::TokenQuery> query_for_token(std::string_view text);
bool is_text_of(const pb::Token& token, std::string_view text);

std::string role_name(pb::Token::Role role);
// Throws kInvalid.
pb::Token::Role parse_role(std::string_view name);

}  // namespace millpond::admin
