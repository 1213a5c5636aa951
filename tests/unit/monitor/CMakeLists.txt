millpond_test(monitor monitor disk)
