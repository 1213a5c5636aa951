add_executable(large_pool main.cc)
target_link_libraries(large_pool PRIVATE protocol_pool tools_config runtime_os)
