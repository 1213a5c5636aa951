#include "unit/nbd/fixture.h"
#include "unit/probe_count.h"

namespace millpond::nbd {
namespace {

using RequestTest = ServerTest;

std::string zeros(size_t size) { return std::string(size, '\0'); }
std::string written(size_t size) { return std::string(size, 'w'); }
std::string extent(uint32_t length, uint32_t state) {
  return wire(StatusDescriptor{length, state});
}

TEST_F(RequestTest, ReadsAreStructuredOnlyIfThatWasAgreed) {
  RawClient modern = open();
  RawClient plain(world);
  plain.ask(kOptGo, RawClient::naming("disk"));
  EXPECT_EQ(modern.call(kCmdWrite, 512, 1024, kFlagFua).error, 0);
  EXPECT_EQ(plain.call(kCmdFlush, 0, 0).error, 0);
  for (RawClient* client : {&modern, &plain}) {
    const RawClient::Reply reply = client->call(kCmdRead, 0, 2048);
    EXPECT_EQ(reply.payload, zeros(512) + written(1024) + zeros(512));
    EXPECT_EQ(reply.structured, client == &modern);
    EXPECT_EQ(client->call(kCmdRead, 1, 512).structured, client == &modern);
  }
  EXPECT_EQ(plain.call(kCmdRead, 0, 512, kFlagDontFragment).error, kEInval);
}

TEST_F(RequestTest, CarriesTheLargestPayload) {
  RawClient client = open();
  EXPECT_EQ(client.call(kCmdWrite, 512, kMaxPayloadBytes).error, 0);
  EXPECT_TRUE(client.call(kCmdRead, 512, kMaxPayloadBytes).payload == written(kMaxPayloadBytes));
}

TEST_F(RequestTest, ZeroesAndTrimsAnyLength) {
  RawClient client = open();
  client.call(kCmdWrite, 0, 2048);
  EXPECT_EQ(client.call(kCmdWriteZeroes, 0, 512, kFlagNoHole | kFlagFastZero).error, 0);
  EXPECT_EQ(client.call(kCmdTrim, 1024, kGiB - 1024).error, 0);
  EXPECT_EQ(client.call(kCmdRead, 0, 2048).payload, zeros(512) + written(512) + zeros(1024));
}

TEST_F(RequestTest, CacheFetchesABoundedAmount) {
  EXPECT_EQ(open().call(kCmdCache, 0, kGiB).error, 0);
  EXPECT_EQ(disk.read_bytes, kMiB);
}

TEST_F(RequestTest, BlockStatusMergesRuns) {
  RawClient client = open();
  client.call(kCmdWrite, 1024, 1536);
  constexpr uint32_t kHole = kStateHole | kStateZero;
  EXPECT_EQ(client.call(kCmdBlockStatus, 0, 4096).payload,
            extent(1024, kHole) + extent(1536, 0) + extent(1536, kHole));
  EXPECT_EQ(client.call(kCmdBlockStatus, 1024, 4096, kFlagOneExtent).payload, extent(1536, 0));
}

TEST_F(RequestTest, BadRequestsGetTheSpecifiedErrors) {
  struct Case {
    uint16_t command;
    uint64_t offset;
    uint32_t length;
    uint16_t flags;
    uint32_t error;
  };
  constexpr uint32_t kOversize = kMaxPayloadBytes + 512;
  RawClient client = open();
  for (const Case& bad : std::initializer_list<Case>{
           {kCmdRead, 1, 512, 0, kEInval},
           {kCmdRead, 0, 513, 0, kEInval},
           {kCmdRead, 0, 0, 0, kEInval},
           {kCmdRead, kGiB, 512, 0, kEInval},
           {kCmdRead, UINT64_MAX - 511, 1024, 0, kEInval},
           {kCmdRead, 0, kOversize, 0, kEInval},
           {kCmdRead, 0, kOversize, kFlagDontFragment, kEOverflow},
           {kCmdRead, 0, 512, kFlagNoHole, kEInval},
           {kCmdWrite, 0, 100, 0, kEInval},
           {kCmdWrite, 0, 0, 0, kEInval},
           {kCmdWrite, kGiB - 512, 1024, 0, kENoSpc},
           {kCmdWrite, 0, kOversize, 0, kEInval},
           {kCmdWrite, 0, 512, 1 << 15, kEInval},
           {kCmdWriteZeroes, kGiB, 512, 0, kENoSpc},
           {kCmdTrim, kGiB, 512, 0, kEInval},
           {kCmdTrim, 0, 512, kFlagFastZero, kEInval},
           {kCmdFlush, 0, 512, 0, kEInval},
           {kCmdCache, kGiB, 512, 0, kEInval},
           {kCmdBlockStatus, kGiB, 512, 0, kEInval},
           {99, 0, 512, 0, kEInval},
       }) {
    EXPECT_EQ(client.call(bad.command, bad.offset, bad.length, bad.flags).error, bad.error)
        << bad.command << " of " << bad.length << " at " << bad.offset;
  }
  EXPECT_TRUE(disk.sectors.empty());
  EXPECT_EQ(client.call(kCmdRead, kGiB - 512, 512, kFlagFua).error, 0);
}

TEST_F(RequestTest, AReadOnlyExportRefusesChanges) {
  const ProbeCount reached("nbd.refused");
  RawClient client = open("frozen");
  for (const uint16_t command : {kCmdWrite, kCmdTrim, kCmdWriteZeroes}) {
    EXPECT_EQ(client.call(command, 0, 512).error, kEPerm);
  }
  EXPECT_EQ(client.call(kCmdFlush, 0, 0).error, 0);
  EXPECT_GT(reached(), 0);
}

TEST_F(RequestTest, LastingFaultsAreAnswered) {
  RawClient client = open();
  for (const auto& [code, error] : {std::pair(Code::kNoSpace, kENoSpc),
                                    {Code::kDamaged, kEIo},
                                    {Code::kDenied, kEPerm},
                                    {Code::kInvalid, kEInval}}) {
    disk.fault = code;
    for (const uint32_t length : {512, 4096}) {
      EXPECT_EQ(client.call(kCmdWrite, 0, length).error, error);
      EXPECT_THAT(client.call(kCmdRead, 0, length),
                  testing::FieldsAre(testing::_, error, true, "as ordered"));
    }
  }
}

TEST_F(RequestTest, PassingFaultsCloseTheConnectionWithoutAReply) {
  for (const Code code : {Code::kUnavailable, Code::kFenced, Code::kIo}) {
    RawClient client = open();
    disk.fault = code;
    client.write(0, written(512));
    EXPECT_TRUE(client.is_closed());
  }
}

}  // namespace
}  // namespace millpond::nbd
