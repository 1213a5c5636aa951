add_executable(cleaning_policy main.cc)
target_link_libraries(cleaning_policy PRIVATE cleaner)
