// The sizes of blocks, from the tables of their segments.
#pragma once

#include "protocol/pool/weights.h"

namespace millpond::poolstore {

class Store;

// The answer to pool::kWeigh.
Task<pb::WeighReply> weigh(const Store& store, pb::WeighRequest request);

}  // namespace millpond::poolstore
