// Package singleton runs each background service on one member of a group, and moves it when it makes no progress.
//
// A service reports the result of each attempt for each of its subjects, such as zones. A subject that has failed
// for stallTimeout is stalled. The members exchange their counts of stalled subjects, and each applies the same
// rule: the service belongs to the member with the lowest count. A member that does not run the service remembers
// its last count for a while, so a service that fails everywhere tries each member once and then stays.
//
// Members with different views can run a service twice. Each service must therefore be safe beside a second instance.
//
// # The services of a cluster
//
// Package daemon registers these on each member of the metadata group (services.go):
//
//   - The controller moves members, and aborts abandoned catalog changes.
//   - The sequencer groups changes into serials. It is urgent, so it moves sooner than the others when its member is silent.
//   - The refresher, which the status calls follower, keeps secondary zones current. After a move, its old member finishes the transfers in
//     progress, and the new one takes each of those zones afterwards.
//   - The key maintainer renews signatures and rolls keys over. While the metadata group has no quorum, it runs on each remaining member.
//   - The mirror repair creates the mirrors of package mirror.
//   - The migration converts stored zones after an upgrade or the growth of the fleet.
//   - The zone monitor compares the serials of secondaries.
//   - The auditor checks stored records.
package singleton
