package kv

// AuthorID identifies the credential that has made a change. It is 0 for the cluster's own changes, and before Format4.
type AuthorID uint32

// AuthorIDSize is the length of an encoded AuthorID in bytes.
const AuthorIDSize = 4
