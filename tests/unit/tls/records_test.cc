// Our records against OpenSSL's own, and against damage.
#include "runtime/io/sync.h"
#include "runtime/tls/context.h"
#include "unit/os/fixture.h"

namespace millpond::tls {
namespace {

// A client that leaves everything to OpenSSL.
class ForeignClient {
 public:
  ForeignClient(Stream& wire, const Key& key) : wire_(wire), key_(key) {
    SSL_set_app_data(ssl(), this);
    SSL_set_psk_client_callback(ssl(), offer_key);
    SSL_set_ciphersuites(ssl(), "TLS_AES_128_GCM_SHA256");
    SSL_set_bio(ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(ssl());
  }

  SSL* ssl() { return ssl_.get(); }

  // Repeats `step` while it lacks bytes, and gives its last result.
  Task<int> drive(std::function<int()> step) {
    while (true) {
      const int result = step();
      const bool lacks = SSL_get_error(ssl(), result) == SSL_ERROR_WANT_READ;
      if (Bytes out = Bytes::allocate(BIO_pending(SSL_get_wbio(ssl()))); !out.empty()) {
        BIO_read(SSL_get_wbio(ssl()), out.mutable_data(), static_cast<int>(out.size()));
        wire_.write(out);
      }
      if (!lacks) co_return result;
      const Bytes in = co_await wire_.read_some(1, kMiB);
      BIO_write(SSL_get_rbio(ssl()), in.data(), static_cast<int>(in.size()));
    }
  }

  Task<Bytes> read(size_t size) {
    Bytes bytes = Bytes::allocate(size);
    for (size_t at = 0; at < size;) {
      const int count = co_await drive(
          [&] { return SSL_read(ssl(), bytes.mutable_data() + at, static_cast<int>(size - at)); });
      CHECK(count > 0);
      at += count;
    }
    co_return bytes;
  }

 private:
  static unsigned offer_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned /*most*/,
                            uint8_t* key, unsigned /*most*/) {
    const Key& ours = static_cast<ForeignClient*>(SSL_get_app_data(ssl))->key_;
    std::ranges::copy("test", identity);
    std::ranges::copy(ours.bytes, key);
    return ours.bytes.size();
  }

  Stream& wire_;
  Key key_;
  Owned<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_method())};
  Ssl ssl_{SSL_new(context_.get())};
};

LOOP_TEST(Records, AreOpenSslsThroughPaddingChangesOfKeyAndTheEnd) {
  const Key key = Key::generate();
  const Context context(key, "test", 300 * kKiB);
  os::StreamPair wires = co_await os::connect_pair(env);
  ForeignClient client(*wires.client, key);
  Promise<std::unique_ptr<Session>> accepted;
  TaskGroup tasks(env);
  tasks.spawn(relay(context.accept(std::move(wires.server)), accepted));
  CHECK(co_await client.drive([&] { return SSL_do_handshake(client.ssl()); }) == 1);
  const std::unique_ptr<Session> server = co_await accepted.get();

  for (int round = 0; round < 42; ++round) {
    const Bytes bytes = os::noise((size_t{1} << round / 2) + round % 2, round);
    if (round % 3 != 0) SSL_key_update(client.ssl(), round % 3 - 1);
    SSL_set_block_padding(client.ssl(), round % 4 == 0 ? 512 : 0);
    co_await client.drive(
        [&] { return SSL_write(client.ssl(), bytes.data(), static_cast<int>(bytes.size())); });
    const Bytes got = co_await server->read(bytes.size());
    EXPECT_TRUE(got == bytes);
    server->write_copy(got.slice(0, 1));
    server->write(got.slice(1));
    EXPECT_TRUE(co_await client.read(bytes.size()) == bytes);
  }

  co_await client.drive([&] { return std::max(SSL_shutdown(client.ssl()), 1); });
  EXPECT_EQ(co_await os::error_of(server->read(1)), Code::kUnavailable);
  server->write(Bytes::copy("last"));
  co_await server->finish();
  EXPECT_EQ((co_await client.read(4)).text(), "last");
  char more = 0;
  const int end = co_await client.drive([&] { return SSL_read(client.ssl(), &more, 1); });
  EXPECT_EQ(SSL_get_error(client.ssl(), end), SSL_ERROR_ZERO_RETURN);
}

Bytes record_of(Sealer& sealer, std::string text) {
  const iovec piece{text.data(), text.size()};
  return sealer.seal({&piece, 1}, text.size());
}

TEST(Records, ShowNothingIfAnyBitIsChanged) {
  Sealer sealer({1}, kGiB);
  const Bytes record = record_of(sealer, "secret");
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes spoilt = Bytes::copy(record);
    spoilt.mutable_data()[bit / 8] ^= 1 << bit % 8;
    Opener opener({1});
    opener.open(spoilt, 6);
    opener.open(Bytes::zeros(32 * kKiB), 6);
    EXPECT_EQ(opener.size(), 0) << bit;
    EXPECT_EQ(opener.state(), Opener::State::kBroken) << bit;
  }
}

TEST(Records, OpenInAnyPartsButOnlyOnceAndInOrder) {
  Sealer sealer({1}, kGiB);
  const Bytes first = record_of(sealer, "one");
  const Bytes second = record_of(sealer, "two");
  const Bytes both = flatten({first, second});
  for (size_t cut = 0; cut <= both.size(); ++cut) {
    Opener opener({1});
    opener.open(both.slice(0, cut), 6);
    opener.open(both.slice(cut), 6);
    EXPECT_EQ(opener.take(6).text(), "onetwo");
    opener.open(second, 3);
    EXPECT_EQ(opener.state(), Opener::State::kBroken);
  }
  Opener skipping({1});
  skipping.open(second, 3);
  EXPECT_EQ(skipping.state(), Opener::State::kBroken);
}

}  // namespace
}  // namespace millpond::tls
