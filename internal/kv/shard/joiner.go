package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// joiner sends the requests of a Joining replica, against one version of the membership. The replica
// resets it when it hears of a newer version.
type joiner struct {
	env   *environment
	store *replicaStore

	// id is the Raft ID that the replica offers, or 0. It is offered against only one membership
	// version, so that it is added at most once.
	id        RaftID
	requestAt time.Duration
	// requestCount is the number of requests so far.
	requestCount int
	// contact is a server that recently led the shard, or 0.
	contact kv.ServerID
	// isInvited says that the leader has asked this server to replace a failed member.
	isInvited bool
	// domainQueryCount servers of the failure domain were asked for the membership. The next is due at domainQueryAt.
	domainQueryCount int
	domainQueryAt    time.Duration
	trial            trial
	// estimate is the time that the trial predicts for all rebuilds of the server, or 0.
	estimate time.Duration
}

func (j *joiner) reset() { *j = joiner{env: j.env, store: j.store} }

// startRequest reports whether a request is due, and if so counts it as sent. The interval grows by
// a tick each time, up to a slow tick.
func (j *joiner) startRequest(now time.Duration, tuning *Tuning) bool {
	if now < j.requestAt {
		return false
	}
	j.requestCount++
	j.requestAt = now + min(time.Duration(j.requestCount)*tuning.getTick(), tuning.getSlowTick())
	return true
}

// hasBackedOff reports whether the requests have reached their longest interval.
func (j *joiner) hasBackedOff() bool { return j.requestCount >= slowTicks }

func (j *joiner) shouldJoin() bool {
	return j.isInvited || j.store.Adopting || j.store.Membership.Voters[j.env.options.Slot].Server == j.env.options.Server
}

// isOrphaned reports whether the replica stems from a late notice whose sender no longer answers.
// It holds nothing, and the next notice of a leader creates it again.
func (j *joiner) isOrphaned() bool {
	return j.store.Phase == Joining && j.store.Membership == Membership{} && j.store.table.Len() == 0 && j.hasBackedOff()
}

func (j *joiner) tick() (isBusy bool) {
	if j.startRequest(j.env.now, j.env.tuning) {
		if j.id == 0 && j.shouldJoin() {
			j.id = RaftID(j.env.newNonce())
		}
		j.sendJoin(j.id)
	}
	if j.hasBackedOff() {
		j.queryDomain()
	}
	return !j.hasBackedOff()
}

// sendJoin asks every known member for its membership and, unless id is 0, to add id as a learner.
func (j *joiner) sendJoin(id RaftID) {
	m := message{Shard: j.store.shard, Join: &join{ID: id, Slot: j.env.options.Slot, Known: j.store.Membership.Version}, Estimate: j.estimate}
	for member := range j.store.Membership.listMembers {
		j.env.send(member.Server, m)
	}
	if j.contact != 0 && !j.store.Membership.hasServer(j.contact) {
		j.env.send(j.contact, m)
	}
}

// queryDomain asks the next server of this failure domain for its membership, at most once per slow tick. Every
// known member may be down for good, but the slot of a removed member stays in its domain.
func (j *joiner) queryDomain() {
	options := &j.env.options
	if options.ListReceivers == nil || j.env.now < j.domainQueryAt {
		return
	}
	servers := options.ListReceivers(options.Slot)
	if len(servers) == 0 {
		return
	}
	server := servers[j.domainQueryCount%len(servers)]
	j.domainQueryCount, j.domainQueryAt = j.domainQueryCount+1, j.env.now+j.env.tuning.getSlowTick()
	if server != options.Server {
		j.env.send(server, message{Shard: j.store.shard, Join: &join{Slot: options.Slot, Known: j.store.Membership.Version}})
	}
}
