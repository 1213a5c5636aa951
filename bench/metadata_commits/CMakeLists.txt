add_executable(metadata_commits main.cc)
target_link_libraries(metadata_commits PRIVATE cluster config os)
