find_package(CLI11 REQUIRED)
add_executable(warming main.cc)
target_link_libraries(warming PRIVATE sim_cluster CLI11::CLI11)
