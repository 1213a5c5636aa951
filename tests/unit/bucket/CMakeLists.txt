millpond_test(bucket tools_bucket)
target_compile_definitions(bucket_test PRIVATE MILLPOND_FIXTURES="${PROJECT_SOURCE_DIR}/tests/fixtures")
