package shard

import "github.com/stripedns/stripedns/internal/kv"

// detectFailures runs only in a cluster that has servers to which members can move. It keeps an idle host pinging too, and tells
// the partners of each new suspect at once.
func (h *Host) detectFailures() {
	if !h.canEvacuate() {
		h.failures.ClearSuspects()
		return
	}
	if h.hasUnusableDisk() {
		h.failures.RecordStalledDisk(h.now)
	}
	if h.failures.Update(h.now) {
		if accused := h.failures.ListAccused(); len(accused) > 0 {
			h.sendToPartners(message{Suspects: accused})
		}
		// An idle group may have lost its leader.
		for _, server := range h.failures.ListSuspects() {
			h.Suspect(server)
		}
	}
	h.handOverWithoutDatagrams()
	h.pingMembers()
}

func (h *Host) sendToPartners(m message) {
	for server := range h.listPartners() {
		h.send(server, m)
	}
}

func (h *Host) listPartners() map[kv.ServerID]bool {
	servers := map[kv.ServerID]bool{}
	for _, r := range h.replicas {
		for member := range r.store.Membership.listMembers {
			servers[member.Server] = true
		}
	}
	delete(servers, h.options.Server)
	return servers
}

// AnnounceStop tells the partners that this run ends on purpose, so that they do not replace the server's members.
func (h *Host) AnnounceStop() {
	h.beginCall()
	h.sendToPartners(message{IsStopping: true})
}
