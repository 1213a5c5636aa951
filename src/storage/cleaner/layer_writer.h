// A manager's writing of the layers that no host owns. Merging large maps takes long, so it has a
// thread of its own. Other machines move the blocks.
#pragma once

#include "protocol/meta/flattening.h"
#include "storage/cleaner/rewrite.h"
#include "storage/pool/writer.h"

namespace millpond::cleaner {

// A read of the pool waits for as long as all nodes of its group are down.
inline constexpr Duration kWorkTimeout = 60s;

class LayerWriter {
 public:
  struct Job {
    pb::Cleaning order;
    bool is_of_image = false;
    std::string host;  // the address of one that may be given the keys, if there is one
  };
  struct Done {
    pb::Cleaned cleaned;
    Revision revision = 0;
  };

  struct Filling {
    DiskId disk = 0;
    LayerId copy = 0;
    std::vector<LayerId> bottoms;  // children of the source
    uint64_t next_block = 0;
    uint64_t most_blocks = 0;
    std::string host;  // as in Job
  };
  struct Filled {
    uint64_t next_block = 0;
    uint64_t blocks = 0;
  };

  explicit LayerWriter(Tools tools) : tools_(tools) {}

  Env& env() const { return tools_.meta.env; }
  keys::Ring& keys() const { return tools_.pool.keys(); }
  map::PageCache& pages() const { return tools_.pages; }

  // Both take a term of the layer, and commit. They throw kStale if another has changed it since.
  Task<Done> carry_out(Job job);
  // Adds to a Flattening's copy the next blocks of its source that it lacks, and that some of the
  // bottoms do not hide.
  Task<Filled> fill(Filling job);

 private:
  // The same commit lists `key` in the layer, so that a host may be given it.
  Task<meta::Versioned<pb::Layer>> take_term(LayerId id, std::optional<packing::KeyName> key = {});
  rpc::Caller* caller_of(const std::string& host) const;
  static Task<Revision> commit(meta::Transaction& transaction, pool::Writer& writer,
                               pb::Layer layer, Revision revision);
  Task<map::Extents> find_lacking(meta::Reader& reader, LayerId source, Filling& job) const;

  Tools tools_;
};

}  // namespace millpond::cleaner
