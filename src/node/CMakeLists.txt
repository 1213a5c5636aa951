millpond_library(node logstore poolstore)
