add_test(NAME rules_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/break-rules --check)
