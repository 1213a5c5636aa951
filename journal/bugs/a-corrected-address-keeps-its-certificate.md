# A corrected address kept the certificate for the wrong one

**Found by.** An independent test of set-up, by a model.

**How it showed.** After a typing mistake in b's address, `init` was run again. b's member of etcd ran and never joined, and
`status` said to start it.

**Cause.** Any certificate that existed was kept, whatever addresses it listed.

**Fix.** `init` and `invite` issue a member's certificate again if it is not for the member's addresses. `millpond etcd` refuses
such a one, and names the remedy.

**Cost.** None.

**Test.** `tests/cluster/test_setup_inputs.py`: `test_a_corrected_address_gets_its_certificate` and
`test_a_member_refuses_a_certificate_for_another_address`.
