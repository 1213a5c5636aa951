millpond_library(manager admin cluster control pool repair)
