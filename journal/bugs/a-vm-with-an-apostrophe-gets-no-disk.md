# A VM with an apostrophe in its name gets no disk

**Symptom.** A VM named `a'x` or `a&b` did not start: its hook succeeded, and its host then said that it had no attachment. Spaces and accents did no harm.

**Cause.** libvirt escapes the name of a pid file as it would XML, so that was `a&apos;x.pid`. It does not escape the name of the status file beside it.

**Wrong guess.** That the hook had not decoded the name in its XML. Listing the folder during a start showed the file.

**Fix.** Escape the same five characters.

**Test.** `test_a_vm_may_have_a_name_that_libvirt_escapes`, in `tests/cluster/test_libvirt.py`. Found by a model.
