// The records of TLS 1.3 (RFC 8446, section 5) with AES-128-GCM, once OpenSSL has shaken hands.
//
// OpenSSL's own record layer copies each byte twice more, and ties both directions to one thread.
// Here bytes are encrypted and decrypted on their way from one buffer to the next, and each
// direction is an object that any one thread at a time may use.
#pragma once

#include <sys/uio.h>

#include <array>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/tls/gcm.h"

namespace millpond::tls {

using Secret = std::array<uint8_t, 32>;

// The key of one direction, and the number of its next record.
class Cipher {
 public:
  Cipher(const Secret& secret, bool encrypts);
  ~Cipher();

  // A record is begin(), any number of pass(), and then sign() or verify().
  void begin(ByteSpan header);
  void pass(ByteSpan from, uint8_t* to) { gcm_->pass(from, to); }
  void sign(uint8_t* tag) { gcm_->sign(tag); }
  bool verify(const uint8_t* tag) { return gcm_->verify(tag); }
  void change_key();

 private:
  void derive_key();

  Secret secret_;
  const bool encrypts_;
  Gcm::Nonce iv_{};
  uint64_t number_ = 0;
  std::unique_ptr<Gcm> gcm_;
};

class Sealer {
 public:
  Sealer(const Secret& secret, uint64_t bytes_per_key)
      : cipher_(secret, true), bytes_per_key_(bytes_per_key) {}

  // The records that hold `pieces`, which have `size` bytes in all.
  Bytes seal(std::span<const iovec> pieces, size_t size);
  Bytes empty_record();
  // The record that marks an orderly end.
  Bytes farewell();
  // Before the next data.
  void change_key_soon() { bytes_under_key_ = bytes_per_key_; }

 private:
  uint8_t* begin_record(uint8_t* at, size_t size);
  uint8_t* end_record(uint8_t* at, uint8_t type);
  uint8_t* put_record(uint8_t* at, ByteSpan content, uint8_t type);

  Cipher cipher_;
  const uint64_t bytes_per_key_;
  uint64_t bytes_under_key_ = 0;
};

// Holds what it has opened until that is taken. It shows nothing of a record that is not authentic.
class Opener {
 public:
  enum class State : uint8_t { kOpen, kEnded, kBroken };

  explicit Opener(const Secret& secret) : cipher_(secret, false) {}

  // What it needs to finish the header or the record that it is at.
  size_t lacking() const;
  // Of the bytes that it has been given, those that may yet be opened.
  size_t unopened() const { return carried_.size(); }
  // Takes any part of the stream. `wanted` is the size that the next take() will have.
  void open(ByteSpan sealed, size_t wanted);
  State state() const { return state_; }
  // Whether the peer has asked, since the last call, for a change of the key that it receives with.
  bool take_key_request() { return std::exchange(key_requested_, false); }

  size_t size() const { return end_ - begin_; }
  Bytes take(size_t count);
  // Valid until the next call.
  ByteSpan take_in_place(size_t count);
  // Gives up its buffer if that is empty.
  void tidy();

 private:
  size_t body_bytes() const { return size_t{header_[3]} << 8 | header_[4]; }
  void make_room(size_t bytes, size_t wanted);
  void open_record(ByteSpan body, size_t wanted);
  void handle(uint8_t type, ByteSpan content);

  Cipher cipher_;
  State state_ = State::kOpen;
  bool key_requested_ = false;
  std::array<uint8_t, 5> header_{};
  size_t header_filled_ = 0;
  std::vector<uint8_t> carried_;  // the start of a record's body that came without its end
  Bytes plain_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace millpond::tls
