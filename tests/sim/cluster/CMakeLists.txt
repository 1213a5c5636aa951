find_package(CLI11 REQUIRED)
millpond_library(sim_cluster sim_world sim_checker admin nbd host node manager)

add_executable(millpond_sim main.cc)
set_target_properties(millpond_sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(millpond_sim PRIVATE sim_cluster CLI11::CLI11)
add_test(NAME simulator COMMAND millpond_sim run 300)
