millpond_test(config config)
