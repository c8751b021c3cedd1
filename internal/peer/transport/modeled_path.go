package transport

import (
	"encoding/binary"
	"net/netip"
)

// MakeModeledPath returns the path of a verified requester in a model of the network. No Socket can send to it.
func MakeModeledPath(remote netip.AddrPort, requester uint64, payloadLimit int) ReturnPath {
	path := ReturnPath{session: &session{}, remote: remote, payloadLimit: payloadLimit, isVerified: true, isProven: true}
	binary.BigEndian.PutUint64(path.session.key[len(sessionKey{})-8:], requester)
	return path
}
