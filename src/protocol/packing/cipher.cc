#include "protocol/packing/cipher.h"

#include <gcrypt.h>

#include <memory>

namespace millpond::packing {
namespace {

using CipherHandle = std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)>;

// As the program starts, since libgcrypt opens files here, and aborts if no descriptor is left.
const bool kIsReady = gcry_check_version("1.10.0") != nullptr &&
                      gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;

CipherHandle open_cipher() {
  gcry_cipher_hd_t handle = nullptr;
  CHECK(kIsReady &&
        gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0) == 0);
  return {handle, gcry_cipher_close};
}

gcry_cipher_hd_t begin_message(const Secret& secret, const Nonce& nonce, ByteSpan header) {
  thread_local const CipherHandle kCipher = open_cipher();
  gcry_cipher_hd_t cipher = kCipher.get();
  CHECK(gcry_cipher_reset(cipher) == 0);
  CHECK(gcry_cipher_setkey(cipher, secret.data(), secret.size()) == 0);
  CHECK(gcry_cipher_setiv(cipher, nonce.data(), nonce.size()) == 0);
  CHECK(gcry_cipher_authenticate(cipher, header.data(), header.size()) == 0);
  return cipher;
}

}  // namespace

Mac encrypt(const Secret& secret, const Nonce& nonce, ByteSpan header, ByteSpan from, uint8_t* to) {
  gcry_cipher_hd_t cipher = begin_message(secret, nonce, header);
  Mac mac;
  CHECK(gcry_cipher_encrypt(cipher, to, from.size(), from.data(), from.size()) == 0);
  CHECK(gcry_cipher_gettag(cipher, mac.data(), mac.size()) == 0);
  return mac;
}

bool decrypt(const Secret& secret, const Nonce& nonce, ByteSpan header, ByteSpan from,
             const Mac& mac, uint8_t* to) {
  gcry_cipher_hd_t cipher = begin_message(secret, nonce, header);
  CHECK(gcry_cipher_set_decryption_tag(cipher, mac.data(), mac.size()) == 0);
  return gcry_cipher_decrypt(cipher, to, from.size(), from.data(), from.size()) == 0;
}

}  // namespace millpond::packing
