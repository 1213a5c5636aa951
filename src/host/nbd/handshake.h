// The server's side of the fixed newstyle handshake.
#pragma once

#include "host/nbd/export.h"
#include "runtime/io/env.h"

namespace millpond::nbd {

// What a client and the server agreed on.
struct Terms {
  ExportInfo info;
  Peer peer;
  bool structured_replies = false;
  // The contexts of block status.
  bool allocation = false;
  std::shared_ptr<Bitmap> bitmap;
  // It is remote, and another client has been served since its last sign of life.
  bool is_overtaken = false;
};

// A connection on its way to another thread's server, between two requests.
struct Packed {
  Stream::Parcel stream;
  Terms terms;  // with no bitmap
};

// Stands for an Export that another thread has opened.
class Referral : public Opened {
 public:
  // Takes the connection there.
  virtual void follow(Packed connection) = 0;
};

struct Agreement {
  std::unique_ptr<Opened> served;
  Terms terms;
};

// A client on a network, which has been greeted and has started TLS.
struct Remote {
  uint32_t client_flags = 0;
};

// Throws if the client gives up, breaks the protocol or is silent for `patience`. A last reply may
// then still be queued on `stream`. Does not suspend between opening the export and returning it.
Task<Agreement> shake_hands(Scheduler& scheduler, Stream& stream, Exports& exports,
                            Duration patience, std::optional<Remote> remote);

}  // namespace millpond::nbd
