add_executable(chains_map main.cc)
target_include_directories(chains_map PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(chains_map PRIVATE storage_map sim_world)
