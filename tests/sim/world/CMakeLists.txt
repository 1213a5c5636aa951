millpond_library(sim_world io meta rpc)
target_include_directories(sim_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
