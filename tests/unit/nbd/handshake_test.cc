#include "unit/nbd/fixture.h"

namespace millpond::nbd {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using HandshakeTest = ServerTest;

constexpr uint16_t kCommonFlags = kHasFlags | kSendFlush | kSendFua | kCanMultiConn | kSendCache;
constexpr uint16_t kWritableFlags = kCommonFlags | kSendTrim | kSendWriteZeroes | kSendFastZero;

TEST_F(HandshakeTest, GreetsInFixedNewstyle) {
  EXPECT_EQ(wire(RawClient(world).greeting), std::string("NBDMAGICIHAVEOPT\0\3", 18));
}

TEST_F(HandshakeTest, ClosesOnUnknownClientFlags) {
  EXPECT_TRUE(RawClient(world, kFixedNewstyle | 4).is_closed());
}

TEST_F(HandshakeTest, ClosesOnBadMagic) {
  RawClient client(world);
  client.send(std::string(sizeof(OptionHeader), 'x'));
  EXPECT_TRUE(client.is_closed());
}

TEST_F(HandshakeTest, ListsNoExports) {
  EXPECT_THAT(RawClient(world).ask(kOptList), ElementsAre(FieldsAre(kRepAck, "")));
}

TEST_F(HandshakeTest, InfoDescribesWithoutOpening) {
  const std::string wants_name = counted("frozen") + wire(Big16(1)) + wire(Big16(kInfoName));
  const InfoExport details{.details = {kGiB, kCommonFlags | kReadOnly}};
  RawClient client(world);
  EXPECT_THAT(client.ask(kOptInfo, wants_name),
              ElementsAre(FieldsAre(kRepInfo, wire(Big16(kInfoName)) + "frozen"),
                          FieldsAre(kRepInfo, std::string("\0\3\0\0\2\0\0\0\x10\0\2\0\0\0", 14)),
                          FieldsAre(kRepInfo, wire(details)), FieldsAre(kRepAck, "")));
  EXPECT_EQ(exports.disks["frozen"].holders, 0);
}

TEST_F(HandshakeTest, ARefusedGoSaysWhyAndMayBeFollowedByAnother) {
  other.busy = true;
  RawClient client(world);
  EXPECT_THAT(client.ask(kOptGo, RawClient::naming("nope")),
              ElementsAre(FieldsAre(kRepErrUnknown, "there is no disk nope")));
  EXPECT_THAT(client.ask(kOptGo, RawClient::naming("other")),
              ElementsAre(FieldsAre(kRepErrPolicy, HasSubstr("another host"))));
  EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("disk")), kRepAck);
  EXPECT_EQ(client.call(kCmdRead, 0, 512).error, 0);
}

TEST_F(HandshakeTest, ExportNamePadsUnlessAskedNotTo) {
  for (const size_t padding : {size_t{0}, kExportReplyPadding}) {
    RawClient client(world, padding == 0 ? kFixedNewstyle | kNoZeroes : kFixedNewstyle);
    client.send_option(kOptExportName, "disk");
    EXPECT_EQ(client.receive(sizeof(ExportReply) + padding),
              wire(ExportReply{kGiB, kWritableFlags}) + std::string(padding, '\0'));
    EXPECT_EQ(client.call(kCmdRead, 0, 512).error, 0);
  }
}

TEST_F(HandshakeTest, ExportNameFailsByClosing) {
  RawClient client(world);
  client.send_option(kOptExportName, "nope");
  EXPECT_TRUE(client.is_closed());
}

TEST_F(HandshakeTest, AbortIsAcknowledged) {
  RawClient client(world);
  EXPECT_EQ(client.verdict(kOptAbort), kRepAck);
  EXPECT_TRUE(client.is_closed());
}

// Its TLS is a pretence, and leaves the stream as it is.
class ForcedTlsTest : public ServerTest {
 protected:
  ForcedTlsTest() {
    server.reset();
    Env& env = world.process("server").env();
    server.emplace(env, env.listen("server:1"), exports, Limits{});
    server->serve_remote(env.listen("server:10809"), unchanged);
  }

  static Task<std::unique_ptr<Stream>> unchanged(std::unique_ptr<Stream> stream) {
    co_return std::move(stream);
  }
};

TEST_F(ForcedTlsTest, OnlyStartTlsAndAbortAreAnswered) {
  RawClient leaving(world);
  EXPECT_EQ(leaving.verdict(kOptList), kRepErrTlsRequired);
  EXPECT_EQ(leaving.verdict(kOptAbort), kRepAck);
  EXPECT_TRUE(leaving.is_closed());

  RawClient staying(world);
  EXPECT_EQ(staying.verdict(kOptStartTls, "data"), kRepErrInvalid);
  EXPECT_EQ(staying.verdict(kOptStartTls), kRepAck);
  EXPECT_EQ(staying.verdict(kOptStartTls), kRepErrInvalid);
  EXPECT_EQ(staying.verdict(kOptGo, RawClient::naming("disk")), kRepAck);
}

TEST_F(ForcedTlsTest, NeedsFixedNewstyle) {
  RawClient client(world, kNoZeroes);
  client.send_option(kOptStartTls, "");
  EXPECT_TRUE(client.is_closed());
}

TEST_F(HandshakeTest, BadOptionsLeaveTheHandshakeInStep) {
  RawClient client(world);
  EXPECT_EQ(client.verdict(77, "payload"), kRepErrUnsup);
  EXPECT_EQ(client.verdict(77, std::string(kMiB, 'x')), kRepErrUnsup);
  EXPECT_EQ(client.verdict(kOptStartTls), kRepErrPolicy);
  EXPECT_EQ(client.verdict(kOptList, "x"), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptStructuredReply, "x"), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptGo), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptGo, wire(Big32(UINT32_MAX)) + "disk"), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptGo, counted("disk") + wire(Big16(2))), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("disk") + "x"), kRepErrInvalid);
  EXPECT_EQ(client.verdict(kOptGo, RawClient::naming(std::string(4097, 'n'))), kRepErrTooBig);
  EXPECT_EQ(client.verdict(kOptGo, std::string(kMiB, 'x')), kRepErrTooBig);
  EXPECT_EQ(client.verdict(kOptSetMetaContext, RawClient::querying("disk", "base:allocation")),
            kRepErrInvalid);
  EXPECT_EQ(disk.holders, 0);
  client.open("disk");
}

TEST_F(HandshakeTest, ListsContextsByNamespace) {
  RawClient client(world);
  const auto listed = ElementsAre(FieldsAre(kRepMetaContext, wire(Big32(0)) + "base:allocation"),
                                  FieldsAre(kRepAck, ""));
  EXPECT_THAT(client.ask(kOptListMetaContext, counted("disk") + wire(Big32(0))), listed);
  EXPECT_THAT(client.ask(kOptListMetaContext, RawClient::querying("disk", "base:")), listed);
  EXPECT_EQ(client.ask(kOptListMetaContext, RawClient::querying("disk", "qemu:")).size(), 1);
}

TEST_F(HandshakeTest, BlockStatusNeedsTheLastSelectionToBeForTheSameExport) {
  for (const std::string& last : {RawClient::querying("other", "base:allocation"),
                                  RawClient::querying("disk", "base:"), std::string("bad")}) {
    RawClient client(world);
    client.ask(kOptStructuredReply);
    client.ask(kOptSetMetaContext, RawClient::querying("disk", "base:allocation"));
    client.ask(kOptSetMetaContext, last);
    EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("disk")), kRepAck);
    EXPECT_EQ(client.call(kCmdBlockStatus, 0, 512).error, kEInval);
  }
}

TEST_F(HandshakeTest, ABitmapIsNeverOfAnotherExportOfItsName) {
  RawClient client(world);
  client.ask(kOptStructuredReply);
  const std::string choice = RawClient::querying("disk", "qemu:dirty-bitmap:base");
  ASSERT_EQ(client.ask(kOptSetMetaContext, choice).size(), 2);
  ++disk.info.id;
  EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("disk")), kRepErrUnknown);
  client.ask(kOptSetMetaContext, choice);
  EXPECT_EQ(client.verdict(kOptGo, RawClient::naming("disk")), kRepAck);
}

TEST_F(HandshakeTest, ASilentClientIsDroppedOnlyDuringTheHandshake) {
  RawClient idle = open();
  RawClient silent(world);
  EXPECT_TRUE(silent.is_closed());
  EXPECT_LT(world.now(), 11s);
  world.run_for(1h);
  EXPECT_EQ(idle.call(kCmdRead, 0, 512).error, 0);
}

}  // namespace
}  // namespace millpond::nbd
