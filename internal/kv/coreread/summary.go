package coreread

import "github.com/stripedns/stripedns/internal/kv"

// Summary is what the counted replies of a read say besides their records. The zero value has none.
type Summary struct {
	CatalogVersion kv.CatalogVersion
	// StableIndex is the lowest applied index, or 0 if a reply lacks it. AbsentSince is the highest index
	// at which the key may have been written.
	StableIndex, AbsentSince kv.Index
	// MayBeLost says that the absence of the key proves nothing.
	MayBeLost bool
	hasReply  bool
}

// AddReply includes reply.
func (s *Summary) AddReply(reply *kv.Reply) {
	if !s.hasReply || reply.Applied < s.StableIndex {
		s.hasReply, s.StableIndex = true, reply.Applied
	}
	s.AbsentSince = max(s.AbsentSince, reply.AbsentSince, reply.Version)
	s.CatalogVersion, s.MayBeLost = max(s.CatalogVersion, reply.CatalogVersion), s.MayBeLost || reply.MayBeLost
}
