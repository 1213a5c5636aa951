// Orders to another host, which a manager passes on while the two do not reach each other.
#pragma once

#include <string>

#include "protocol/cluster/uplink.h"
#include "protocol/control/host.pb.h"

namespace millpond::host {

// It outlasts its calls.
class Messenger {
 public:
  Messenger(rpc::Network& network, cluster::Uplink& uplink) : network_(network), uplink_(uplink) {}

  // As a call to that address, for the methods that an Errand can carry.
  template <class Order, class Reply>
  Task<Reply> call(std::string address, rpc::Method<Order, Reply> method, Order order,
                   Duration timeout) {
    co_return rpc::decode<Reply>(
        co_await call_bytes(std::move(address), method.untyped(), rpc::encode(order), timeout));
  }

  // A copy of some order may then arrive after its answer.
  bool has_tried_errand() const { return has_tried_errand_; }

 private:
  Task<Bytes> call_bytes(std::string address, rpc::Procedure method, Rope order, Duration timeout);
  Task<bool> reaches(std::string address);
  Task<Bytes> send_errand(std::string address, uint16_t method, Rope order);

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  std::string cut_from_;
  Time cut_until_ = Time::min();
  bool has_tried_errand_ = false;
};

}  // namespace millpond::host
