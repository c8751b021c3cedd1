# Verifying a registry's updates

**Problem.** The checker needs every written value to be unique. NXDOMAIN is not: it precedes a creation and follows a deletion.

Allowing NXDOMAIN for some names of the master file would have hidden wrong denials. Each run instead creates names of its own, and
deletes each at most once. NXDOMAIN after the creation was visible then identifies the deletion. Whether a name has a DS record follows
from the sequence number in its NS records, so a DS change also replaces those. That overstates its cost somewhat.

On a6faf98, with 10 machines and 33,000 lookups a second, pausing one server of each domain failed 24% of the lookups (one run).
