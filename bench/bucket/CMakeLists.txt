add_executable(bucket_bench main.cc)
set_target_properties(bucket_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(bucket_bench PRIVATE tools_config)
