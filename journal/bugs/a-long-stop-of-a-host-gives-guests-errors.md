# A stop of a host for over 300 s gave its guests I/O errors

**Found by** a reading of the manual against promise 6, by a model.

**Cause.** `disk attach` printed a delay of 300 s, after which QEMU fails the requests that wait.

**Fix.** It prints a year. QEMU has no value for waiting without end.

**Cost.** A VM whose disk has been taken waits too. An independent test found that it then ignores `quit` and SIGTERM, and so does a migrated source whose host has restarted. Arguments and XML that were printed earlier keep their 300 s.

**Test.** `test_a_vm_waits_out_a_long_stop_of_its_host`, which checks what is printed.
