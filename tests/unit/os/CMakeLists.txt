millpond_test(os os)
# For passing_errors_test.cc.
target_link_options(os_test PRIVATE LINKER:--wrap=preadv,--wrap=pwritev2,--wrap=recv,--wrap=sendmsg)
