# What the storm's drivers for other storage systems share.
add_library(bench_peer STATIC EXCLUDE_FROM_ALL peer_link.cc peer_site.cc peer_storm.cc)
target_include_directories(bench_peer PUBLIC .)
target_link_libraries(bench_peer PUBLIC bench_storm_commands)
