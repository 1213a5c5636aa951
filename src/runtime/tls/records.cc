#include "runtime/tls/records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <algorithm>

#include "runtime/tls/openssl.h"

namespace millpond::tls {
namespace {

constexpr uint8_t kAlert = 21;
constexpr uint8_t kHandshake = 22;
constexpr uint8_t kData = 23;

constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = Gcm::kTagBytes;
constexpr size_t kMostContentBytes = 16 * kKiB;
// The content's type is encrypted with it.
constexpr size_t kOverheadBytes = kHeaderBytes + 1 + kTagBytes;

constexpr std::array<uint8_t, 5> kKeyUpdate{24, 0, 0, 1, 0};
constexpr std::array<uint8_t, 5> kKeyUpdateInReturn{24, 0, 0, 1, 1};
constexpr std::array<uint8_t, 2> kCloseNotify{1, 0};

// HKDF-Expand-Label, with no context.
void expand(Secret secret, std::string label, std::span<uint8_t> to) {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kdf));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  CHECK(EVP_KDF_derive(context.get(), to.data(), to.size(), parameters.data()) == 1);
  OPENSSL_cleanse(secret.data(), secret.size());
}

}  // namespace

Cipher::Cipher(const Secret& secret, bool encrypts) : secret_(secret), encrypts_(encrypts) {
  derive_key();
}

Cipher::~Cipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void Cipher::derive_key() {
  Gcm::Key key{};
  expand(secret_, "key", key);
  expand(secret_, "iv", iv_);
  gcm_ = Gcm::make(key, encrypts_);
  OPENSSL_cleanse(key.data(), key.size());
  number_ = 0;
}

void Cipher::change_key() {
  expand(secret_, "traffic upd", secret_);
  derive_key();
}

void Cipher::begin(ByteSpan header) {
  std::array nonce = iv_;
  for (size_t i = 0; i < sizeof number_; ++i) nonce[nonce.size() - 1 - i] ^= number_ >> (8 * i);
  ++number_;
  gcm_->begin(nonce, header);
}

Bytes Sealer::seal(std::span<const iovec> pieces, size_t size) {
  const bool changes_key = bytes_under_key_ >= bytes_per_key_;
  const size_t records = (size + kMostContentBytes - 1) / kMostContentBytes;
  Bytes sealed = Bytes::allocate(size + records * kOverheadBytes +
                                 (changes_key ? kKeyUpdate.size() + kOverheadBytes : 0));
  uint8_t* at = sealed.mutable_data();
  if (changes_key) {
    at = put_record(at, kKeyUpdate, kHandshake);
    cipher_.change_key();
    bytes_under_key_ = 0;
  }
  bytes_under_key_ += size;
  size_t room = 0;
  for (const iovec& piece : pieces) {
    for (ByteSpan rest(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len);
         !rest.empty();) {
      if (room == 0) {
        room = std::min(size, kMostContentBytes);
        size -= room;
        at = begin_record(at, room);
      }
      const size_t count = std::min(room, rest.size());
      cipher_.pass(rest.first(count), at);
      rest = rest.subspan(count);
      room -= count;
      at = room == 0 ? end_record(at + count, kData) : at + count;
    }
  }
  CHECK(at == sealed.data() + sealed.size());
  return sealed;
}

Bytes Sealer::empty_record() {
  Bytes sealed = Bytes::allocate(kOverheadBytes);
  end_record(begin_record(sealed.mutable_data(), 0), kData);
  return sealed;
}

Bytes Sealer::farewell() {
  Bytes sealed = Bytes::allocate(kCloseNotify.size() + kOverheadBytes);
  put_record(sealed.mutable_data(), kCloseNotify, kAlert);
  return sealed;
}

uint8_t* Sealer::begin_record(uint8_t* at, size_t size) {
  const size_t body = size + 1 + kTagBytes;
  const std::array<uint8_t, kHeaderBytes> header{kData, 3, 3, static_cast<uint8_t>(body >> 8),
                                                 static_cast<uint8_t>(body)};
  cipher_.begin(header);
  return std::ranges::copy(header, at).out;
}

uint8_t* Sealer::end_record(uint8_t* at, uint8_t type) {
  cipher_.pass({&type, 1}, at);
  cipher_.sign(at + 1);
  return at + 1 + kTagBytes;
}

uint8_t* Sealer::put_record(uint8_t* at, ByteSpan content, uint8_t type) {
  at = begin_record(at, content.size());
  cipher_.pass(content, at);
  return end_record(at + content.size(), type);
}

size_t Opener::lacking() const {
  return header_filled_ < kHeaderBytes ? kHeaderBytes - header_filled_
                                       : body_bytes() - carried_.size();
}

void Opener::open(ByteSpan sealed, size_t wanted) {
  while (!sealed.empty() && state_ == State::kOpen) {
    const bool completes = sealed.size() >= lacking();
    ByteSpan part = sealed.first(std::min(sealed.size(), lacking()));
    sealed = sealed.subspan(part.size());
    if (header_filled_ < kHeaderBytes) {
      std::ranges::copy(part, header_.begin() + header_filled_);
      header_filled_ += part.size();
      if (completes && (header_[0] != kData || body_bytes() <= kTagBytes ||
                        body_bytes() > kMostContentBytes + 1 + kTagBytes)) {
        state_ = State::kBroken;
      }
      continue;
    }
    if (!completes || !carried_.empty()) {
      carried_.insert(carried_.end(), part.begin(), part.end());
      part = carried_;
    }
    if (!completes) return;
    open_record(part, wanted);
    header_filled_ = 0;
    carried_ = std::vector<uint8_t>();
  }
}

// A read of several records gets one buffer, with room for whatever the last has beyond it.
void Opener::make_room(size_t bytes, size_t wanted) {
  if (plain_.size() - end_ >= bytes) return;
  const bool more_to_come = size() + bytes <= wanted;
  Bytes larger = Bytes::allocate(more_to_come ? wanted + kMostContentBytes + 1 : size() + bytes);
  std::copy_n(plain_.data() + begin_, size(), larger.mutable_data());
  plain_ = std::move(larger);
  end_ -= std::exchange(begin_, 0);
}

void Opener::open_record(ByteSpan body, size_t wanted) {
  size_t count = body.size() - kTagBytes;
  make_room(count, wanted);
  uint8_t* const content = plain_.mutable_data() + end_;
  cipher_.begin(header_);
  cipher_.pass(body.first(count), content);
  if (!cipher_.verify(body.data() + count)) count = 0;
  while (count > 0 && content[count - 1] == 0) --count;  // padding
  if (count == 0) {
    state_ = State::kBroken;
  } else {
    handle(content[count - 1], {content, count - 1});
  }
}

void Opener::handle(uint8_t type, ByteSpan content) {
  const auto is = [&](ByteSpan message) { return std::ranges::equal(content, message); };
  if (type == kData) {
    end_ += content.size();
  } else if (type == kHandshake && (is(kKeyUpdate) || is(kKeyUpdateInReturn))) {
    key_requested_ |= is(kKeyUpdateInReturn);
    cipher_.change_key();
  } else {
    state_ = type == kAlert && is(kCloseNotify) ? State::kEnded : State::kBroken;
  }
}

// What is taken may be kept, so it shares a buffer only with a little else.
Bytes Opener::take(size_t count) {
  const size_t from = begin_;
  const ByteSpan bytes = take_in_place(count);
  return count >= plain_.size() / 8 * 7 ? plain_.slice(from, count) : Bytes::copy(bytes);
}

ByteSpan Opener::take_in_place(size_t count) {
  CHECK(count <= size());
  begin_ += count;
  return {plain_.data() + begin_ - count, count};
}

void Opener::tidy() {
  if (size() > 0) return;
  plain_ = {};
  begin_ = end_ = 0;
}

}  // namespace millpond::tls
