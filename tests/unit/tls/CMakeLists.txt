millpond_test(tls runtime_tls)
