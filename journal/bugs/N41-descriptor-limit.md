# N41: idle connections made a server exit if it had 4,096 file descriptors

**Found by** the independent comparison with public failure reports.

**Symptom.** 4,090 idle DNS connections were within the default limit. The database then could not open a file, and the server exited.

**Cause.** The limits on connections ignored `RLIMIT_NOFILE`, which they share with the storage.

**Fix.** Each of the three tables of connections that anyone can open takes at most a fifth of the descriptors. The process logs a limit that it lowers.

**Cost.** With 4,096 descriptors a process accepts 819 DNS connections. The packaged units allow 65,536, at which the defaults are unchanged.

**Test.** `TestTableLeavesDescriptorsForTheStorage`.
