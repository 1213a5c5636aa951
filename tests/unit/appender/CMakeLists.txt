millpond_test(appender appender)
