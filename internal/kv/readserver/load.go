package readserver

import "github.com/stripedns/stripedns/internal/kv/quorumread"

// GetReadCount returns the number of fragment reads that the server has served for other processes.
func (r *Responder) GetReadCount() uint64 { return r.requestCounts[quorumread.OperationRead].Load() }
