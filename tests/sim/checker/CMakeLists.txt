millpond_library(sim_checker runtime_base)
target_include_directories(sim_checker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
