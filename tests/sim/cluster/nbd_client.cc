#include "sim/cluster/nbd_client.h"

#include "sim/world/nbd_wire.h"

namespace millpond::sim {

using nbd::counted;
using nbd::wire;

Task<NbdClient> NbdClient::open(Env& env, std::string socket, std::string name, bool structured) {
  co_return co_await open(co_await env.connect(std::move(socket)), std::move(name), structured);
}

Task<NbdClient> NbdClient::open(std::unique_ptr<Stream> stream, std::string name, bool structured) {
  NbdClient client(std::move(stream), structured);
  const auto greeting = load<nbd::Greeting>(co_await client.stream_->read(sizeof(nbd::Greeting)));
  CHECK(greeting.magic == nbd::kGreetingMagic);
  client.stream_->write(Bytes::copy(wire(nbd::Big32(nbd::kFixedNewstyle | nbd::kNoZeroes))));
  if (structured) {
    co_await client.negotiate(nbd::kOptStructuredReply, "");
    co_await client.negotiate(nbd::kOptSetMetaContext, counted(name) + wire(nbd::Big32(1)) +
                                                           counted(nbd::kAllocationContext));
  }
  co_await client.negotiate(nbd::kOptGo, counted(name) + wire(nbd::Big16(0)));
  CHECK(client.size_ != 0);
  co_return client;
}

Task<> NbdClient::negotiate(uint32_t option, std::string payload) {
  const nbd::OptionHeader header{.option = option, .length = static_cast<uint32_t>(payload.size())};
  stream_->write(Bytes::copy(wire(header) + payload));
  for (;;) {
    const auto reply = load<nbd::OptionReply>(co_await stream_->read(sizeof(nbd::OptionReply)));
    CHECK(reply.magic == nbd::kOptionReplyMagic && reply.option == option);
    const Bytes body = co_await stream_->read(reply.length);
    if ((reply.type & nbd::kRepError) != 0) {
      throw Error(reply.type == nbd::kRepErrPolicy ? Code::kDenied : Code::kNotFound, "{}",
                  body.text());
    }
    if (reply.type == nbd::kRepAck) co_return;
    if (reply.type == nbd::kRepInfo && load<nbd::Big16>(body) == nbd::kInfoExport) {
      size_ = load<nbd::InfoExport>(body).details.size;
    }
  }
}

void NbdClient::send(const nbd::Request& request, Bytes payload) {
  unanswered_.emplace(request.cookie, request);
  stream_->write(Bytes::copy(bytes_of(request)));
  stream_->write(std::move(payload));
}

Task<bool> NbdClient::say_goodbye() {
  send({.command = nbd::kCmdDisconnect}, {});
  co_await stream_->hung_up();
  co_return !stream_->lost_peer();
}

nbd::Request NbdClient::answered(uint64_t cookie) {
  const auto request = unanswered_.extract(cookie);
  CHECK(!request.empty());
  return request.mapped();
}

Task<NbdClient::Reply> NbdClient::receive() {
  const Bytes start = co_await stream_->read(sizeof(nbd::SimpleReply));
  const auto simple = load<nbd::SimpleReply>(start);
  if (simple.magic != nbd::kSimpleReplyMagic) co_return co_await receive_chunk(start);

  Reply reply{.cookie = simple.cookie, .error = simple.error};
  const nbd::Request request = answered(reply.cookie);
  if (request.command == nbd::kCmdRead) {
    CHECK(!structured_);
    if (reply.error == 0) reply.data = co_await stream_->read(request.length);
  }
  co_return reply;
}

// The server answers in one chunk, but for a read in pieces, whose outcome follows its data.
Task<NbdClient::Reply> NbdClient::receive_chunk(Bytes start) {
  const Bytes rest = co_await stream_->read(sizeof(nbd::ChunkHeader) - start.size());
  auto header = load<nbd::ChunkHeader>(flatten({start, rest}));
  CHECK(structured_ && header.magic == nbd::kChunkMagic);
  Bytes body = co_await stream_->read(header.length);
  if (header.flags != nbd::kChunkDone) {
    const auto end = load<nbd::ChunkHeader>(co_await stream_->read(sizeof(nbd::ChunkHeader)));
    CHECK(header.type == nbd::kChunkOffsetData && end.magic == nbd::kChunkMagic);
    CHECK(end.cookie == header.cookie && end.flags == nbd::kChunkDone);
    if (end.type != nbd::kChunkNone) {
      header = end;
      body = co_await stream_->read(header.length);
    }
  }

  Reply reply{.cookie = header.cookie};
  const nbd::Request request = answered(reply.cookie);
  if (header.type == nbd::kChunkOffsetData) {
    reply.data = body.slice(sizeof(nbd::Big64));
    CHECK(load<nbd::Big64>(body) == request.offset && reply.data.size() == request.length);
  } else if (header.type == nbd::kChunkBlockStatus) {
    for (size_t at = sizeof(nbd::Big32); at < body.size(); at += sizeof(nbd::StatusDescriptor)) {
      reply.runs.push_back(load<nbd::StatusDescriptor>(body, at));
    }
  } else {
    CHECK(header.type == nbd::kChunkError);
    reply.error = load<nbd::Big32>(body);
    reply.message = body.slice(sizeof(nbd::Big32) + sizeof(nbd::Big16)).text();
  }
  co_return reply;
}

}  // namespace millpond::sim
