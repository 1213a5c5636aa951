millpond_library(sim_world runtime_io protocol_meta runtime_rpc)
target_include_directories(sim_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
