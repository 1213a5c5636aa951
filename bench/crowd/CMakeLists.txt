add_executable(crowd main.cc)
target_link_libraries(crowd PRIVATE protocol_control protocol_pool tools_config runtime_os)
