# Adds every folder directly under PARENT that has a CMakeLists.txt.
function(millpond_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# The code of every .proto file, which is all that clang-tidy needs built.
add_custom_target(protos)
# All that ctest runs.
add_custom_target(test-programs)

# millpond_library(NAME DEPENDENCY...): the sources and .proto files of this folder, as a library.
function(millpond_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB protos CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(proto ${protos})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I src --cpp_out ${generated} src/${proto}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND generated_sources ${stem}.cc)
  endforeach()
  add_library(${name} STATIC ${sources} ${generated_sources})
  set_target_properties(${name} PROPERTIES LINKER_LANGUAGE CXX OUTPUT_NAME millpond_${name})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${name} SYSTEM PUBLIC ${generated})
  target_link_libraries(${name} PUBLIC ${ARGN})
  millpond_use_headers(${name} library)
  if(protos)
    target_link_libraries(${name} PUBLIC protobuf::libprotobuf)
    # With a target of its own, protoc does not wait for the libraries that this one links to.
    add_custom_target(${name}_protos DEPENDS ${generated_sources})
    add_dependencies(${name} ${name}_protos)
    add_dependencies(protos ${name}_protos)
  endif()
endfunction()

# millpond_test(NAME DEPENDENCY...): the sources of this folder, as the GoogleTest program NAME_test.
function(millpond_test name)
  find_package(GTest REQUIRED)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  millpond_use_headers(${name}_test test)
  add_dependencies(test-programs ${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()

# millpond_split_test(NAME SHARES): has ctest run a long test program in shares, side by side.
function(millpond_split_test name shares)
  set(share_of "GTEST_TOTAL_SHARDS=${shares};GTEST_SHARD_INDEX")
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "${share_of}=0")
  math(EXPR last "${shares} - 1")
  foreach(share RANGE 1 ${last})
    add_test(NAME ${name}_${share} COMMAND ${name}_test)
    set_tests_properties(${name}_${share} PROPERTIES ENVIRONMENT "${share_of}=${share}")
  endforeach()
endfunction()
