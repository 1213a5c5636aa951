millpond_test(appender host_appender)
