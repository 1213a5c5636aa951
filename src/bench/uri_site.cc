#include "bench/uri_site.h"

#include "bench/nbd_link.h"

namespace millpond::bench {
namespace {

// A disk's name is its URI.
class UriSite final : public Site {
 public:
  UriSite(Env& env, Names uris) : env_(env), uris_(std::move(uris)) {}

  Names given_disks() const override { return uris_; }
  Task<std::unique_ptr<Link>> connect(std::string address) override {
    return connect_nbd(env_, std::move(address));
  }

  Task<> create(std::string /*name*/, uint64_t /*size*/) override { unsupported(); }
  Task<> snapshot(std::string /*name*/) override { unsupported(); }
  Task<Names> clone(std::string /*snapshot*/, std::string /*stem*/, uint32_t /*count*/) override {
    unsupported();
  }
  Task<> remove_all(std::string /*prefix*/) override { unsupported(); }

 private:
  [[noreturn]] static void unsupported() { panic("NBD cannot make or remove disks"); }

  Env& env_;
  Names uris_;
};

}  // namespace

SiteFactory uri_site(Site::Names uris) {
  return [uris = std::move(uris)](Env& env) { return std::make_unique<UriSite>(env, uris); };
}

}  // namespace millpond::bench
