// A client that says anything to the NBD server. The server must pass on only valid requests, and
// let go of the export once the client has gone.
#include "host/nbd/server.h"
#include "input.h"
#include "runtime/base/units.h"
#include "sim/world/world.h"

namespace millpond::fuzz {
namespace {

constexpr uint64_t kSize = kMiB;

class StrictExport final : public nbd::Export {
 public:
  StrictExport(bool read_only, int& open) : read_only_(read_only), open_(open) { ++open_; }
  ~StrictExport() override { --open_; }

  nbd::ExportInfo info() const override { return {kSize, read_only_}; }
  Task<Rope> read(uint64_t offset, uint32_t length) override {
    check(offset, length);
    co_return Rope{Bytes::zeros(length)};
  }
  Task<> write(uint64_t offset, Bytes data) override { return zero(offset, data.size()); }
  Task<> zero(uint64_t offset, uint64_t length) override {
    CHECK(!read_only_);
    check(offset, length);
    co_return;
  }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    check(offset, length);
    co_return std::vector{nbd::Run{length, true}};
  }
  Task<> revoked() override { co_await never_.wait(); }
  void disconnected(nbd::Parting /*parting*/) override {
    CHECK(!std::exchange(disconnected_, true));
  }

 private:
  static void check(uint64_t offset, uint64_t length) {
    CHECK(offset % kSectorBytes == 0 && length % kSectorBytes == 0);
    CHECK(length > 0 && offset <= kSize && length <= kSize - offset);
  }

  bool read_only_;
  int& open_;
  bool disconnected_ = false;
  Condition never_;
};

struct StrictExports final : nbd::Exports {
  Task<nbd::ExportInfo> describe(std::string name, Peer /*peer*/) override {
    if (name != "d" && name != "d@s") throw Error(Code::kNotFound, "there is no {}", name);
    co_return nbd::ExportInfo{kSize, name == "d@s"};
  }
  Task<std::unique_ptr<nbd::Opened>> open(std::string name, Peer /*peer*/) override {
    const nbd::ExportInfo info = co_await describe(std::move(name), {});
    co_return std::make_unique<StrictExport>(info.read_only, opened);
  }

  int opened = 0;
};

class Client {
 public:
  Client(Input& input, Stream& stream) : input_(input), stream_(stream) {}

  void shake_hands() {
    send(Bytes::copy(
        bytes_of(nbd::Big32(nbd::kFixedNewstyle | (input_.up_to(1) * nbd::kNoZeroes)))));
    for (uint64_t options = input_.up_to(4); options > 0; --options) option(input_.number(11));
    option(input_.rarely() ? nbd::kOptExportName : nbd::kOptGo);
  }

  void request() {
    const auto sectors = [&](uint64_t most) {
      return input_.number(most) * (input_.rarely() ? 1 : kSectorBytes);
    };
    const nbd::Request request{
        .flags = static_cast<uint16_t>(input_.rarely() ? input_.number(31) : 0),
        .command = static_cast<uint16_t>(input_.number(7)),
        .cookie = input_.number(3),
        .offset = sectors(kSize / kSectorBytes),
        .length = static_cast<uint32_t>(sectors(64))};
    send(Bytes::copy(bytes_of(request)));
    if (request.command == nbd::kCmdWrite)
      stream_.write(Bytes::zeros(std::min<uint64_t>(request.length, kMiB)));
  }

 private:
  static Bytes counted(std::string_view text) {
    return flatten({Bytes::copy(bytes_of(nbd::Big32(text.size()))), Bytes::copy(text)});
  }

  void option(uint32_t option) {
    const std::string_view name = input_.PickValueInArray({"d", "d", "d@s", ""});
    Bytes payload;
    if (input_.rarely()) {
      payload = input_.bytes(64);
    } else if (option == nbd::kOptExportName) {
      payload = Bytes::copy(name);
    } else if (option == nbd::kOptGo || option == nbd::kOptInfo) {
      payload = flatten({counted(name), Bytes::zeros(sizeof(nbd::Big16))});
    } else if (option == nbd::kOptListMetaContext || option == nbd::kOptSetMetaContext) {
      payload = flatten(
          {counted(name), Bytes::copy(bytes_of(nbd::Big32(1))), counted(nbd::kAllocationContext)});
    }
    send(Bytes::copy(bytes_of(
        nbd::OptionHeader{.option = option, .length = static_cast<uint32_t>(payload.size())})));
    send(payload);
  }

  void send(const Bytes& bytes) { stream_.write(input_.rarely() ? input_.mangle(bytes) : bytes); }

  Input& input_;
  Stream& stream_;
};

void run(Input input) {
  sim::World world(input.up_to(255));
  sim::Process& process = world.process("host");
  StrictExports exports;
  const nbd::Server server(process.env(), process.env().listen("/nbd"), exports);
  const std::unique_ptr<Stream> stream = world.run(process, process.env().connect("/nbd"));
  Client client(input, *stream);
  client.shake_hands();
  while (!input.empty()) client.request();
  world.run_for(1s);
  stream->close();
  world.run_for(1min);
  CHECK(exports.opened == 0);
}

}  // namespace
}  // namespace millpond::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  millpond::fuzz::run({data, size});
  return 0;
}
