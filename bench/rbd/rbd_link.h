// An open RBD image, used through librbd's asynchronous calls as QEMU uses it.
#pragma once

#include <rbd/librbd.h>

#include "peer_link.h"

namespace millpond::bench {

using CephPool = std::shared_ptr<void>;  // a rados_ioctx_t, which keeps its client alive
using RbdImage = std::shared_ptr<void>;  // an rbd_image_t, which keeps its pool alive

// IMAGE or IMAGE@SNAPSHOT. Blocks.
RbdImage open_image(const CephPool& pool, const std::string& name);

std::unique_ptr<Link> rbd_link(Env& env, RbdImage image);

}  // namespace millpond::bench
