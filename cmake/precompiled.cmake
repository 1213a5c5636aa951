# The headers of libraries that most files include, parsed once. None of the project's own belongs
# here: a change to it would rebuild everything, and a file could forget to include it.
if(NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
  set(common
      <algorithm> <array> <chrono> <coroutine> <deque> <filesystem> <functional> <map> <memory>
      <optional> <set> <span> <string> <vector>
      <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
      <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
      <fmt/format.h> <spdlog/spdlog.h>
      <google/protobuf/generated_message_reflection.h> <google/protobuf/map_field_inl.h>
      <google/protobuf/message.h>)
  set(empty ${PROJECT_BINARY_DIR}/generated/empty.cc)
  file(CONFIGURE OUTPUT ${empty} CONTENT "")
  find_package(GTest REQUIRED)
  foreach(kind library test)
    add_library(${kind}_headers OBJECT EXCLUDE_FROM_ALL ${empty})
    target_link_libraries(${kind}_headers PRIVATE fmt::fmt spdlog::spdlog protobuf::libprotobuf)
    target_precompile_headers(${kind}_headers PRIVATE ${common})
  endforeach()
  target_link_libraries(test_headers PRIVATE GTest::gmock)
  target_precompile_headers(test_headers PRIVATE <gmock/gmock.h>)
endif()

# millpond_use_headers(TARGET library|test)
function(millpond_use_headers target kind)
  if(TARGET ${kind}_headers)
    target_precompile_headers(${target} REUSE_FROM ${kind}_headers)
  endif()
endfunction()
