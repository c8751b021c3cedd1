package world

import "github.com/stripedns/stripedns/internal/kv"

// RouteInCell implements quorumread.Router for a front end outside a cell.
func (*readerPorts) RouteInCell(kv.Key) (kv.Group, bool) { return kv.Group{}, false }
