millpond_library(disk appender map)
