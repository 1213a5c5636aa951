#include "tools/libvirt/vouchers.h"

#include <unistd.h>

#include <array>
#include <thread>

#include "runtime/base/error.h"
#include "runtime/os/files.h"

namespace millpond::libvirt {
namespace {

// By Voucher::Kind. One takes the place only of an earlier one.
constexpr std::array kExtensions{".requested", ".saved", ".restamped"};

std::string stem_of(const Stamp& stamp) {
  const pb::Process& vm = stamp.process;
  return fmt::format("{}/{:016x}-{}-{}", kVouchersDirectory, std::hash<std::string>{}(vm.boot()),
                     vm.pid(), vm.started());
}

}  // namespace

std::vector<Voucher> Voucher::list(Kind kind) {
  std::vector<Voucher> vouchers;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(kVouchersDirectory, absent)) {
    if (file.path().extension() != kExtensions.at(std::to_underlying(kind))) continue;
    try {
      Domain domain = parse_domain(os::read_file(file.path()));
      if (domain.stamp) vouchers.push_back({kind, std::move(domain)});
    } catch (const Error&) {
      continue;  // it has just been delivered, or is damaged and so vouches for nothing
    }
  }
  return vouchers;
}

std::filesystem::path Voucher::path() const {
  return stem_of(domain.stamp.value_or(Stamp())) + kExtensions.at(std::to_underlying(kind));
}

void Voucher::store() const {
  os::create_private_directories(kVouchersDirectory);
  if (access(path().c_str(), F_OK) != 0) os::write_private_file(path(), domain.xml());
}

void Voucher::remove() const { unlink(path().c_str()); }

void await_vouchers(const Stamp& stamp, Duration patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (const char* extension : kExtensions) {
    const std::string file = stem_of(stamp) + extension;
    while (access(file.c_str(), F_OK) == 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
  }
}

}  // namespace millpond::libvirt
