millpond_library(appender log cluster admission)
