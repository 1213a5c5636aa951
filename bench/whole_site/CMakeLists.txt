add_executable(site-desktops desktops.cc)
set_target_properties(site-desktops PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(site-desktops PRIVATE bench_storm)
