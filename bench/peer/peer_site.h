// Another storage system as the site of a storm. It has no hosts, and clones one disk at a time.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

class PeerSite : public Site, public DiskMaker {
 public:
  DiskMaker* maker() final { return this; }
  Task<Names> clone(std::string snapshot, std::string stem, uint32_t count) final;

 protected:
  explicit PeerSite(Env& env) : env_(env) {}

  Env& env() const { return env_; }
  virtual Task<> clone_one(std::string snapshot, std::string name) = 0;

 private:
  Env& env_;
};

}  // namespace millpond::bench
