millpond_library(os io)
