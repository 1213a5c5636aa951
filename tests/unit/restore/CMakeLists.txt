millpond_test(restore tools_restore)
