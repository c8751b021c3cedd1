package kv

// AuthorID identifies the credential that has made a change. It is 0 for the cluster's own changes, and before Format4.
type AuthorID uint32

// AuthorIDSize is the length of an encoded AuthorID in bytes.
const AuthorIDSize = 4

const (
	// CredentialZone holds a value with TagDeletionCount for each credential that has deleted under a limit. It is never purged.
	CredentialZone ZoneID = 1<<32 - 16
	// TagDeletionCount marks the recent deletions of a credential (package deletionlimit). It needs Format4.
	TagDeletionCount ValueTag = 24
)
