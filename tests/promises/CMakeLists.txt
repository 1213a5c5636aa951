pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
add_executable(write_cache write_cache.cc)
set_target_properties(write_cache PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(write_cache PRIVATE PkgConfig::fuse)
