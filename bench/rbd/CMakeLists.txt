# The storm's driver for Ceph, kept out of the product. `ninja rbd-storm` builds it.
find_path(RBD_INCLUDE_DIR rbd/librbd.h)      # librbd-dev
find_path(RADOS_INCLUDE_DIR rados/buffer.h)  # libradospp-dev
if(RBD_INCLUDE_DIR AND RADOS_INCLUDE_DIR)
  add_executable(rbd-storm EXCLUDE_FROM_ALL main.cc rbd_link.cc rbd_site.cc)
  set_target_properties(rbd-storm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_link_libraries(rbd-storm PRIVATE bench_peer rbd rados)
endif()
