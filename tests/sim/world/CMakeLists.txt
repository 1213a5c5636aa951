millpond_library(sim_world runtime_io protocol_keys runtime_rpc)
target_include_directories(sim_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
