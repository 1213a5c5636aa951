// What can be called, and how its messages become bytes.
#pragma once

#include <google/protobuf/message_lite.h>

#include <concepts>

#include "runtime/base/bytes.h"

namespace millpond::rpc {

// What a host that has only its own credential has to do with a method: nothing, unless it says so.
inline constexpr uint8_t kFromAnyHost = 1;
inline constexpr uint8_t kFromCheckedHosts = 2;  // they reach only the handler of Router::for_hosts
inline constexpr uint8_t kToHosts = 4;           // one may answer it
inline constexpr uint8_t kWithPermits = 8;       // the caller first shows those that it has

// A method, without its types.
struct Procedure {
  uint16_t id = 0;
  uint8_t hosts = 0;
};

// A call with an answer. Each side is a protobuf message, or Raw on the data path. The high byte of
// an id names the module that declares it: 1 meta, 2 cluster, 3 log, 4 pool, 5 host, 6 manager,
// 7 cleaner, 8 etcd.
template <class Request, class Reply>
struct Method {
  uint16_t id = 0;
  uint8_t hosts = 0;

  Procedure untyped() const { return {id, hosts}; }
};

// A one-way message. Notices on one connection are handled in order.
template <class Message>
struct Notice {
  uint16_t id = 0;
  uint8_t hosts = 0;  // with kFromCheckedHosts, its handler checks them
};

// Bytes in a fixed format, with checksums of their own. Sent as a Rope, and received as Bytes.
struct Raw {};

template <class T>
using Sent = std::conditional_t<std::same_as<T, Raw>, Rope, T>;
template <class T>
using Received = std::conditional_t<std::same_as<T, Raw>, Bytes, T>;

inline constexpr size_t kMaxMessageBytes = size_t{64} << 20;

// A protobuf message travels with a checksum.
Rope encode(const google::protobuf::MessageLite& message);
void parse(const Bytes& bytes, google::protobuf::MessageLite& message, Code if_damaged);
// Throws as parse() would, for a caller that does not know the type.
void check_intact(const Bytes& bytes);
inline Rope encode(Rope rope) { return rope; }

// A message that was damaged on its way is as one that was lost: it says nothing of stored data.
template <class T>
Received<T> decode(Bytes bytes, Code if_damaged = Code::kUnavailable) {
  if constexpr (std::same_as<T, Raw>) {
    return bytes;
  } else {
    T message;
    parse(bytes, message, if_damaged);
    return message;
  }
}

}  // namespace millpond::rpc
