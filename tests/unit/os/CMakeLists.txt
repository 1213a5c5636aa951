millpond_test(os os)
