millpond_test(restore tools_restore runtime_tls)
target_compile_definitions(restore_test PRIVATE MILLPOND_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
