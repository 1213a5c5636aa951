millpond_library(disk appender cleaner nbd)
