millpond_test(tls tls)
