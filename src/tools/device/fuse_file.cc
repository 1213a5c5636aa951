#include "tools/device/fuse_file.h"

#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fuse_lowlevel.h>

#include <cerrno>
#include <cstdlib>

#include "runtime/base/error.h"

namespace millpond::device {
namespace {

void end_session(fuse_session* session) {
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

}  // namespace

struct FuseFile::Operations {
  using Kind = Link::Kind;

  static FuseFile& file(fuse_req_t call) {
    return *static_cast<FuseFile*>(fuse_req_userdata(call));
  }

  static void pass_on(fuse_req_t call, Kind kind, uint64_t offset, uint64_t length,
                      std::string data = {}) {
    const auto answer = [=](int error, const std::string& result) {
      if (error == 0 && kind == Kind::kRead) return fuse_reply_buf(call, result.data(), length);
      if (error == 0 && kind == Kind::kWrite) return fuse_reply_write(call, length);
      return fuse_reply_err(call, error);
    };
    file(call).way_in_.submit({kind, offset, length, std::move(data), answer});
  }

  static void describe(fuse_req_t call, fuse_ino_t /*inode*/, fuse_file_info* /*info*/) {
    struct stat status{};
    status.st_mode = S_IFREG | 0600;
    status.st_nlink = 1;
    status.st_size = static_cast<off_t>(file(call).link_.size());
    fuse_reply_attr(call, &status, 0);
  }

  static void open_once(fuse_req_t call, fuse_ino_t /*inode*/, fuse_file_info* info) {
    FuseFile& self = file(call);  // a reply frees `call`
    if (self.was_opened()) {
      fuse_reply_err(call, EBUSY);
      return;
    }
    info->direct_io = 1;
    if (fuse_reply_open(call, info) == 0) self.state_ = State::kOpen;
  }

  static fuse_lowlevel_ops all() {
    fuse_lowlevel_ops all{};
    all.getattr = describe;
    all.open = open_once;
    all.release = [](fuse_req_t call, fuse_ino_t, fuse_file_info*) {
      file(call).state_ = State::kClosed;
      fuse_reply_err(call, 0);
    };
    all.read = [](fuse_req_t call, fuse_ino_t, size_t size, off_t at, fuse_file_info*) {
      pass_on(call, Kind::kRead, at, size);
    };
    all.write = [](fuse_req_t call, fuse_ino_t, const char* data, size_t size, off_t at,
                   fuse_file_info*) { pass_on(call, Kind::kWrite, at, size, {data, size}); };
    all.fsync = [](fuse_req_t call, fuse_ino_t, int, fuse_file_info*) {
      pass_on(call, Kind::kFlush, 0, 0);
    };
    // A loop device only punches holes and zeroes ranges.
    all.fallocate = [](fuse_req_t call, fuse_ino_t, int, off_t at, off_t size, fuse_file_info*) {
      pass_on(call, Kind::kZero, at, size);
    };
    return all;
  }
};

FuseFile::FuseFile(const Link& link, HeldWrites& way_in, const std::filesystem::path& path)
    : link_(link), way_in_(way_in), buffer_(nullptr, std::free), session_(nullptr, end_session) {
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "millpond");
  fuse_opt_add_arg(&arguments, "-ofsname=millpond,subtype=millpond");
  const fuse_lowlevel_ops operations = Operations::all();
  session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, this));
  fuse_opt_free_args(&arguments);
  if (!session_ || fuse_session_mount(session_.get(), path.c_str()) != 0) {
    throw Error(Code::kIo, "cannot mount {}: a mapping needs /dev/fuse", path.native());
  }
  // A request can be withdrawn between poll() and read().
  fcntl(fd(), F_SETFL, O_NONBLOCK);
}

int FuseFile::fd() const { return fuse_session_fd(session_.get()); }

void FuseFile::take_request() {
  fuse_buf buffer{};
  buffer.mem = buffer_.release();
  const int size = fuse_session_receive_buf(session_.get(), &buffer);
  buffer_.reset(buffer.mem);
  if (size > 0) {
    fuse_session_process_buf(session_.get(), &buffer);
  } else if (size != -EINTR && size != -EAGAIN) {
    state_ = State::kClosed;
  }
}

}  // namespace millpond::device
