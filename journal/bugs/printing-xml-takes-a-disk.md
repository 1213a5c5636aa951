# Printing a disk's XML takes it from its VM

**Symptom.** A VM's host was down for 6 s, and `disk attach NAME --libvirt` was run. The VM stayed paused when its host came back, with its attachment ended.

**Cause.** The command moved the disk to a host that was up, and so ended the attachments of the silent one, as any attach elsewhere does. But under libvirt it makes no attachment: the hook does, at a start.

**Fix.** If the disk is in use on a silent host, it prints the XML and leaves the disk alone. A start elsewhere, `--vm` and `--force` still take it.

**Test.** `Attachments.PrintingXmlForLibvirtEndsNone`, which failed first. Found by a model, under real libvirt.
