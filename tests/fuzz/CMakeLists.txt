# Addresses steer libFuzzer, so a seed decides its inputs only where they can be kept the same.
execute_process(COMMAND setarch -R true RESULT_VARIABLE addresses_vary OUTPUT_QUIET ERROR_QUIET)
if(addresses_vary EQUAL 0)
  set(same_addresses setarch -R)
endif()

# millpond_fuzzer(NAME RUNS DEPENDENCY...): NAME.cc as the libFuzzer program NAME_fuzz, and a test
# that gives it a fixed number of inputs. docs/dev/testing.md says how to fuzz at length.
function(millpond_fuzzer name runs)
  add_executable(${name}_fuzz ${name}.cc no_checksums.cc)
  set_target_properties(${name}_fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_compile_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN})
  add_dependencies(test-programs ${name}_fuzz)
  add_test(NAME fuzz_${name} COMMAND ${same_addresses} $<TARGET_FILE:${name}_fuzz>
           -seed=1 -runs=${runs} -len_control=0 -verbosity=0 -print_funcs=0)
endfunction()

millpond_fuzzer(nbd 10000 host_nbd sim_world)
millpond_fuzzer(formats 100000 host_cache protocol_log storage_map protocol_meta storage_pool)
millpond_fuzzer(history 1000 node_history sim_world)
millpond_fuzzer(node 1000 node_log node_pool sim_world)
millpond_fuzzer(bucket 20000 tools_bucket)
add_test(NAME a_log_starts_with_a_header_in_an_unprepared_chunk
         COMMAND node_fuzz ${CMAKE_CURRENT_SOURCE_DIR}/inputs/header-in-an-unprepared-chunk)
