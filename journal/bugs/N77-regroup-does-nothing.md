# N77: `cluster regroup` did nothing, or created groups that shared four servers

**Found by** the independent check of the storage core.

**How it showed.** Four groups for each of 20 servers left each in one. Three for each of 10 gave two groups with four servers in common. Both exited with 0.

**Cause.** The command stored any number from 1 to 10. The planner drops a result in which even shares split groups, and takes its best result if the
fleet is too small for an overlap of two.

**Fix.** The command first plans the target for the present servers, and refuses a number that this does not reach, or reaches only with such an overlap.
Accepting the inexact result instead would create split groups, which share four servers.

**What remains.** `init` accepts such a number, and a fleet can shrink below what its number needs. The planner then cannot give both that number and an overlap of two, and keeps the
number. A lower one would override the operator's setting and move shards after an upgrade. A refusal by `init` would reject inventories that the previous release accepts, such as that of a fleet which is planned to grow.

**Failed attempt.** The planner lowered the number until no two of its groups shared three servers. That fixed the case of 10 servers, but with three groups for each server,
fleets of 6, 7, 14, 15 and 21 to 24 servers still had such a pair. It also made `cluster regroup` accept a number that it does not reach, so it was left out.

No number avoids the overlap in every fleet. With one group for each server, 14 of the fleets of 5 to 25 servers have it, all with failure domains of unequal size, because
equal shares split groups. With 6 or 7 servers, three domains have one server, which is in every group.

**Cost.** One plan for each command.

**Tests.** `TestUnreachableNumberOfGroupsIsRefused`. `TestKnownBugN77GroupsOfASmallFleetShareAQuorum` shows what remains.
