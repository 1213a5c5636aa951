#include "runtime/tls/gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef __x86_64__
#define NO_COMPAT_IMB_API_053  // macros with such names as GCM
#include <intel-ipsec-mb.h>
#endif

#include "runtime/tls/openssl.h"

namespace millpond::tls {
namespace {

class PortableGcm final : public Gcm {
 public:
  PortableGcm(const Key& key, bool encrypts) : context_(EVP_CIPHER_CTX_new()) {
    CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr,
                            encrypts ? 1 : 0) == 1);
  }

  void begin(const Nonce& nonce, ByteSpan header) override {
    CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), -1, nullptr) == 1);
    pass(header, nullptr);
  }

  void pass(ByteSpan from, uint8_t* to) override {
    int count = 0;
    CHECK(EVP_CipherUpdate(context_.get(), to, &count, from.data(), static_cast<int>(from.size())));
  }

  void sign(uint8_t* tag) override {
    int count = 0;
    CHECK(EVP_CipherFinal_ex(context_.get(), tag, &count) == 1);
    CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }

  bool verify(const uint8_t* tag) override {
    auto copy = load<std::array<uint8_t, kTagBytes>>({tag, kTagBytes});
    int count = 0;
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, copy.data()) ==
               1 &&
           EVP_CipherFinal_ex(context_.get(), copy.data(), &count) == 1;
  }

 private:
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
};

#ifdef __x86_64__
// The library's routines for this processor, or null. Threads share them, since they keep no state.
const IMB_MGR* intel_routines() {
  static const IMB_MGR* const kRoutines = []() -> IMB_MGR* {
    if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul") ||
        !__builtin_cpu_supports("avx2")) {
      return nullptr;
    }
    IMB_MGR* const routines = alloc_mb_mgr(0);
    CHECK(routines != nullptr);
    init_mb_mgr_auto(routines, nullptr);
    CHECK(imb_get_errno(routines) == 0);
    return routines;
  }();
  return kRoutines;
}

class IntelGcm final : public Gcm {
 public:
  IntelGcm(const IMB_MGR& routines, const Key& key, bool encrypts)
      : routines_(&routines), encrypts_(encrypts) {
    IMB_AES128_GCM_PRE(routines_, key.data(), &key_);
  }
  ~IntelGcm() override {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&message_, sizeof message_);
  }

  void begin(const Nonce& nonce, ByteSpan header) override {
    IMB_AES128_GCM_INIT(routines_, &key_, &message_, nonce.data(), header.data(), header.size());
  }

  void pass(ByteSpan from, uint8_t* to) override {
    if (encrypts_) {
      IMB_AES128_GCM_ENC_UPDATE(routines_, &key_, &message_, to, from.data(), from.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(routines_, &key_, &message_, to, from.data(), from.size());
    }
  }

  void sign(uint8_t* tag) override {
    IMB_AES128_GCM_ENC_FINALIZE(routines_, &key_, &message_, tag, kTagBytes);
  }

  bool verify(const uint8_t* tag) override {
    std::array<uint8_t, kTagBytes> right{};
    IMB_AES128_GCM_DEC_FINALIZE(routines_, &key_, &message_, right.data(), kTagBytes);
    return CRYPTO_memcmp(right.data(), tag, kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  gcm_context_data message_{};
  const IMB_MGR* const routines_;
  const bool encrypts_;
};
#endif

}  // namespace

std::unique_ptr<Gcm> Gcm::make(const Key& key, bool encrypts) {
#ifdef __x86_64__
  if (const IMB_MGR* routines = intel_routines()) {
    return std::make_unique<IntelGcm>(*routines, key, encrypts);
  }
#endif
  return make_portable(key, encrypts);
}

std::unique_ptr<Gcm> Gcm::make_portable(const Key& key, bool encrypts) {
  return std::make_unique<PortableGcm>(key, encrypts);
}

}  // namespace millpond::tls
