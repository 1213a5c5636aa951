// The HTTP API's tokens and idempotency keys. protocol/admin/tokens.h says what each command does.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/tokens.h"

namespace millpond::manager {

// tokens.cc
Task<pb::Token> create_token(Context& context, pb::TokenRequest request);
Task<pb::AdminDone> remove_token(Context& context, pb::TokenRequest request);
Task<pb::TokenList> list_tokens(Context& context, pb::TokenQuery query);
// Returns once no manager trusts a token that was void at the call.
Task<> outwait_token_leases(Context& context);

// keyed_calls.cc
Task<pb::KeyedCallReply> begin_keyed_call(Context& context, pb::KeyedCallRequest request);
Task<pb::KeyedCallReply> end_keyed_call(Context& context, pb::KeyedCallRequest request);

}  // namespace millpond::manager
