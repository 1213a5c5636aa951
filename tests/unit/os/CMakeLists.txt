millpond_test(os node_role runtime_os)
# For passing_errors_test.cc.
foreach(call preadv pwritev2 recv sendmsg epoll_ctl flock getgrnam_r getaddrinfo)
  target_link_options(os_test PRIVATE LINKER:--wrap=${call})
endforeach()
