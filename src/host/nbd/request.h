// Which requests are valid, and how replies are framed. Nothing here keeps state.
#pragma once

#include <optional>

#include "host/nbd/handshake.h"
#include "host/nbd/protocol.h"

namespace millpond::nbd {

// The most in one block status reply. The client asks again for the rest.
inline constexpr size_t kMaxDescriptors = 8192;

struct Refusal {
  uint32_t error = 0;
  std::string_view why;
};

// Whether the request changes the export.
bool is_mutation(const Request& request);

// Nothing if `request` may be passed on to the export.
std::optional<Refusal> validate(const Request& request, const Terms& terms);
// Nothing if `error` must close the connection instead. Refers to the error's message.
std::optional<Refusal> refusal_for(const Error& error);

Bytes success_reply(const Request& request);
Bytes error_reply(const Request& request, const Terms& terms, Refusal refusal);
// The data follows it, and unless that is the `last`, an error or end_of_reply().
Bytes read_reply(const Request& request, const Terms& terms, bool last);
Bytes end_of_reply(const Request& request, const Terms& terms);
// One chunk for each context.
Bytes status_reply(const Request& request, uint32_t context, std::span<const Run> runs, bool last);

// Reads `bytes` and drops them, holding little at a time.
Task<> skip(Stream& stream, uint64_t bytes);

}  // namespace millpond::nbd
