millpond_test(backup backup)
