millpond_library(manager admin admission cleaner cluster control repair)
