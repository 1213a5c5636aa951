// The cipher that this processor gets, against the portable one.
#include "runtime/tls/gcm.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "runtime/base/pages.h"

namespace millpond::tls {
namespace {

// Sanitizers do not see what assembly reads or writes, so pages that forbid both lie on each side.
class GuardedMemory {
 public:
  GuardedMemory() {
    CHECK(mprotect(pages_.mutable_data(), kGuardBytes, PROT_NONE) == 0);
    CHECK(mprotect(pages_.mutable_data() + 2 * kGuardBytes, kGuardBytes, PROT_NONE) == 0);
  }

  std::span<uint8_t> holding(ByteSpan bytes, bool at_end) {
    uint8_t* at = pages_.mutable_data() + (at_end ? 2 * kGuardBytes - bytes.size() : kGuardBytes);
    std::ranges::copy(bytes, at);
    return {at, bytes.size()};
  }

 private:
  static constexpr size_t kGuardBytes = 64 * kKiB;

  Bytes pages_ = allocate_pages(3 * kGuardBytes);
};

class Gcms : public testing::Test {
 protected:
  using Message = std::vector<uint8_t>;

  template <class Container>
  Container filled(Container bytes) {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random_());
    return bytes;
  }

  size_t any_size() { return random_() % (size_t{2} << random_() % 14); }

  Message pass_in_pieces(Gcm& gcm, const Gcm::Nonce& nonce, ByteSpan header, ByteSpan rest) {
    gcm.begin(nonce, from_.holding(header, random_() % 2 == 0));
    Message passed;
    while (!rest.empty()) {
      const ByteSpan piece = rest.first(std::min(rest.size(), any_size()));
      const std::span<uint8_t> to = to_.holding(piece, random_() % 2 == 0);
      gcm.pass(from_.holding(piece, random_() % 2 == 0), to.data());
      passed.insert(passed.end(), to.begin(), to.end());
      rest = rest.subspan(piece.size());
    }
    return passed;
  }

  std::mt19937 random_{1};
  GuardedMemory from_;
  GuardedMemory to_;
};

TEST_F(Gcms, AgreeHoweverAMessageIsDividedAndRefuseAnyChange) {
  const Gcm::Key key = filled(Gcm::Key());
  const std::array sealers{Gcm::make(key, true), Gcm::make_portable(key, true)};
  const std::array openers{Gcm::make_portable(key, false), Gcm::make(key, false)};
  for (size_t round = 0; round < 6000; ++round) {
    const Gcm::Nonce nonce = filled(Gcm::Nonce());
    const Message header = filled(Message(5));
    const Message plain = filled(Message(any_size()));
    Gcm& sealer = *sealers[round % 2];
    Message sealed = pass_in_pieces(sealer, nonce, header, plain);
    sealed.resize(plain.size() + Gcm::kTagBytes);
    sealer.sign(&sealed[plain.size()]);

    Gcm& opener = *openers[round % 2];
    const ByteSpan body = ByteSpan(sealed).first(plain.size());
    ASSERT_EQ(pass_in_pieces(opener, nonce, header, body), plain) << round;
    ASSERT_TRUE(opener.verify(&sealed[plain.size()])) << round;
    sealed[random_() % sealed.size()] ^= 1U << random_() % 8;
    pass_in_pieces(opener, nonce, header, body);
    ASSERT_FALSE(opener.verify(&sealed[plain.size()])) << round;
  }
}

}  // namespace
}  // namespace millpond::tls
