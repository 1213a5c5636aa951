millpond_test(backup tools_backup)
