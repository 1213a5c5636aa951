// A copy of every image's record, which is brought up to date for the price of what has changed.
#pragma once

#include <vector>

#include "protocol/images/images.h"

namespace millpond::images {

// Hosts follow the records with one of these. A manager keeps one too, and answers them from it.
class Catalogue {
 public:
  // Makes it exactly what the store holds at `reader`'s revision, with one read unless a record has
  // been erased. If that throws, it stays as it was.
  Task<> update(meta::Reader& reader);

  // Whether an update sent this, and if so what the store would have answered at revision().
  static bool is_update(const pb::ReadRequest& request);
  pb::ReadReply answer(const pb::ReadRequest& request) const;

  Revision revision() const { return whole_.revision(); }
  // Null if the store has none.
  const pb::Entry* cluster() const;
  // In the order of their keys.
  const google::protobuf::RepeatedPtrField<pb::Entry>& entries() const {
    return whole_.results(1).entries();
  }

 private:
  bool take_changes(pb::ReadReply& changes);

  pb::ReadReply whole_;  // the cluster's record, and then the images'
};

}  // namespace millpond::images
