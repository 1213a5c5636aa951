# The program itself, with counters around some of the calls that it makes.
add_executable(millpond_counted counters.cc ${PROJECT_SOURCE_DIR}/src/tools/cli/main.cc)
set_target_properties(millpond_counted PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(millpond_counted PRIVATE bench_storm_commands)
foreach(symbol memcpy memmove _Znwm _ZN8millpond6spares4takeEm io_uring_submit io_uring_submit_and_wait
        io_uring_submit_and_get_events io_uring_submit_and_wait_timeout
        _ZN8millpond3tls9HandshakeC1ERKNS0_7KeyringENS0_10EncryptionE)
  target_link_options(millpond_counted PRIVATE -Wl,--wrap=${symbol})
endforeach()
