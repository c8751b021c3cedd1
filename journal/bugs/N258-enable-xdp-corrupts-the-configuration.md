# N258: `stripedns-enable-xdp` could leave an invalid configuration

**Found by** the independent check of the operator's tools.

**How it showed.** If `xdp_interfaces` spanned several lines, the script deleted only the first. If the key was quoted, it added a second one.
It then failed, and the process could not have started again.

**Cause.** The script edited the file in place, line by line, and checked it afterwards.

**Fix.** It deletes the whole array in a copy, which replaces the file only after `config check` has accepted it.

**Cost.** One sync of that copy.

**Test.** `TestEnableXDPNeverCorruptsTheConfiguration` runs the script with stubs for `runuser`, `install` and `systemctl`.
