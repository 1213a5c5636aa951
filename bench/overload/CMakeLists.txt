find_package(CLI11 REQUIRED)
add_executable(overload-guests guests.cc)
set_target_properties(overload-guests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(overload-guests PRIVATE bench_storm CLI11::CLI11)
