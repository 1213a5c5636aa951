// The node's side of pool::kListLayers.
#pragma once

#include "node/pool/store.h"
#include "protocol/pool/changes.h"

namespace millpond::poolstore {

pb::ListLayersReply list_layers(const Store& store, const pb::ListLayersRequest& request);

}  // namespace millpond::poolstore
