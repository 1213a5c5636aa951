millpond_library(manager_role manager_access manager_health manager_history manager_images manager_keys
                 manager_recovery manager_schedules)
