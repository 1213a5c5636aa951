#include "manager/etcd/candidacy.h"

#include <bit>

#include "manager/etcd/http.h"
#include "manager/etcd/start.pb.h"

namespace millpond::etcd {
namespace {

constexpr Duration kLongerThanElections = 3s;

// Each message follows its length, in 8 bytes with the highest first.
std::optional<Position> last_candidacy(std::string_view stream) {
  std::optional<Position> position;
  pb::RaftMessage message;
  while (stream.size() >= sizeof(uint64_t)) {
    const uint64_t length = std::byteswap(load<uint64_t>(bytes_in(stream)));
    stream.remove_prefix(sizeof(uint64_t));
    if (length > stream.size()) break;
    if (!message.ParseFromArray(stream.data(), static_cast<int>(length))) return std::nullopt;
    stream.remove_prefix(length);
    if (message.type() == pb::RaftMessage::PRE_VOTE) {
      position = {message.log_term(), message.index()};
    }
  }
  return position;
}

}  // namespace

Task<std::optional<Candidate>> hear_candidate(Env& env, Credentials credentials, Log own,
                                              std::string peer, uint64_t id) {
  Http http(
      env, std::move(credentials),
      {"X-Server-Version: 3.4.0", "X-Min-Cluster-Version: 3.0.0",
       fmt::format("X-Etcd-Cluster-ID: {:x}", own.cluster), fmt::format("X-Raft-To: {:x}", id)});
  const std::string url = fmt::format("https://{}/raft/stream/message/{:x}", peer, own.member);
  const Http::Response response = co_await http.get(url, kLongerThanElections);
  const std::optional<Position> last = last_candidacy(response.unfinished);
  if (!last) co_return std::nullopt;
  co_return Candidate{*last, response.certificate};
}

}  // namespace millpond::etcd
