// What the NBD server serves. The server validates every request first: ranges here are whole
// sectors, not empty, and inside the export.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/io/peer.h"
#include "runtime/io/task.h"

namespace millpond::nbd {

struct ExportInfo {
  uint64_t size = 0;
  bool read_only = false;
  uint64_t id = 0;         // it stays when the name changes
  bool exclusive = false;  // its client must not have several connections at once
  bool offers_flush = true;
};

// Where a piece lies in its request, by the bytes of the other pieces.
struct Place {
  uint64_t before = 0;
  uint64_t after = 0;
};

// A run of bytes that is either stored data, or a hole that reads as zeros.
struct Run {
  uint64_t length = 0;
  bool hole = false;
};

// How a connection ended.
enum class Parting : uint8_t {
  kGoodbye,
  kHungUp,
  kLost,    // the client is out of reach, and may be alive
  kCutOff,  // by the server, so the client may come back to send its requests again
};

// Stands for a request that an export has taken without a task. It is answered once, at once or
// later, and from any code: answering only queues the reply, and calls nothing of the export's.
class Ticket {
 public:
  class Issuer {
   public:
    virtual void redeem(uint32_t place, Rope data, const Error* failure) = 0;

   protected:
    ~Issuer() = default;
  };

  Ticket(Issuer& issuer, uint32_t place) : issuer_(&issuer), place_(place) {}

  void succeed(Rope data = {}) const { issuer_->redeem(place_, std::move(data), nullptr); }
  void fail(const Error& error) const { issuer_->redeem(place_, {}, &error); }

 private:
  Issuer* issuer_;
  uint32_t place_;
};

// What a client has opened: an Export, or a Referral to one.
class Opened {
 public:
  virtual ~Opened() = default;

  virtual ExportInfo info() const = 0;
  // The connection has closed, and no request is running.
  virtual void disconnected(Parting parting) = 0;
};

// One connection's disk or snapshot. The server cancels the requests that are still running when
// the connection closes, since nobody can be told of them, and then destroys the Export.
//
// kNoSpace, kDamaged, kDenied and kInvalid become error replies. Any other Error is a passing fault
// or a lost disk: it closes the connection with no reply, so that the client reconnects.
class Export : public Opened {
 public:
  virtual Task<Rope> read(uint64_t offset, uint32_t length) = 0;
  // Durable on return, so flush and FUA need nothing more. `data` may be a slice of a large buffer.
  virtual Task<> write(uint64_t offset, Bytes data) = 0;
  // The usual requests, with no task. They do not throw, and give false if they have done nothing,
  // so that the two above must serve. All the requests that one turn of the loop has brought come
  // before any task that the first of them wakes. Tickets that are out when the connection closes
  // need no answer, and their requests must be cancelled by the return of disconnected().
  virtual bool try_read(uint64_t /*offset*/, uint32_t /*length*/, Ticket /*ticket*/) {
    return false;
  }
  virtual bool try_write(uint64_t /*offset*/, Bytes& /*data*/, Ticket /*ticket*/) { return false; }
  // For a request that is served in pieces, which limits should count as one operation.
  virtual Task<Rope> read_piece(uint64_t offset, uint32_t length, Place /*place*/) {
    return read(offset, length);
  }
  virtual Task<> write_piece(uint64_t offset, Bytes data, Place /*place*/) {
    return write(offset, std::move(data));
  }
  // Serves both zeroing and trimming.
  virtual Task<> zero(uint64_t offset, uint64_t length) = 0;
  // Runs from `offset` on: at least one, and covering at most `length`.
  virtual Task<std::vector<Run>> allocation(uint64_t offset, uint64_t length) = 0;

  // Returns when the export can serve no more. The server then closes the connection.
  virtual Task<> revoked() = 0;
};

// Where an export may differ from some base. Its errors are treated as an Export's.
class Bitmap {
 public:
  virtual ~Bitmap() = default;
  // As Export::allocation, with a hole for what is unchanged.
  virtual Task<std::vector<Run>> changes(uint64_t offset, uint64_t length) = 0;

  uint64_t export_id = 0;  // of the export that it describes
};

// An Error's message reaches the client.
class Exports {
 public:
  virtual ~Exports() = default;
  // What `open` would give. Attaches nothing.
  virtual Task<ExportInfo> describe(std::string name, Peer peer) = 0;
  virtual Task<std::unique_ptr<Opened>> open(std::string name, Peer peer) = 0;

  // Some bases that the export can be compared with. Both throw kNotFound for a wrong name.
  virtual Task<std::vector<std::string>> list_bitmaps(std::string /*name*/, Peer /*peer*/) {
    co_return {};
  }
  // Null if the export has none.
  virtual Task<std::unique_ptr<Bitmap>> open_bitmap(std::string /*name*/, std::string /*base*/,
                                                    Peer /*peer*/) {
    co_return nullptr;
  }
};

}  // namespace millpond::nbd
