millpond_library(manager admin cleaner cluster control pool repair)
