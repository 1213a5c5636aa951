#include "storm/uri_site.h"

#include "storm/nbd_link.h"

namespace millpond::bench {
namespace {

// A disk's name is its URI.
class UriSite final : public Site {
 public:
  UriSite(Env& env, Names uris) : env_(env), uris_(std::move(uris)) {}

  DiskMaker* maker() override { return nullptr; }
  Names given_disks() const override { return uris_; }
  Task<std::unique_ptr<Link>> connect(std::string address) override {
    return connect_nbd(env_, std::move(address));
  }

 private:
  Env& env_;
  Names uris_;
};

}  // namespace

SiteFactory uri_site(Site::Names uris) {
  return [uris = std::move(uris)](Env& env) { return std::make_unique<UriSite>(env, uris); };
}

}  // namespace millpond::bench
