package shard

import "github.com/stripedns/stripedns/internal/kv/cborarray"

// The structs in this file may gain fields at their end, as package cborarray describes. Each
// number is the struct's field count in format 1, and never changes.

// MarshalCBOR implements cbor.Marshaler.
func (s *replicaState) MarshalCBOR() ([]byte, error) {
	type fields replicaState
	return cborarray.Marshal((*fields)(s), 15)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *replicaState) UnmarshalCBOR(data []byte) error {
	type fields replicaState
	return cborarray.Unmarshal(data, (*fields)(s), 15)
}

// MarshalCBOR implements cbor.Marshaler.
func (s *snapshotState) MarshalCBOR() ([]byte, error) {
	type fields snapshotState
	return cborarray.Marshal((*fields)(s), 4)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *snapshotState) UnmarshalCBOR(data []byte) error {
	type fields snapshotState
	return cborarray.Unmarshal(data, (*fields)(s), 4)
}

// MarshalCBOR implements cbor.Marshaler.
func (c *changesRequest) MarshalCBOR() ([]byte, error) {
	type fields changesRequest
	return cborarray.Marshal((*fields)(c), 2)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *changesRequest) UnmarshalCBOR(data []byte) error {
	type fields changesRequest
	return cborarray.Unmarshal(data, (*fields)(c), 2)
}

// MarshalCBOR implements cbor.Marshaler.
func (c *changes) MarshalCBOR() ([]byte, error) {
	type fields changes
	return cborarray.Marshal((*fields)(c), 6)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *changes) UnmarshalCBOR(data []byte) error {
	type fields changes
	return cborarray.Unmarshal(data, (*fields)(c), 6)
}

// MarshalCBOR implements cbor.Marshaler.
func (r *report) MarshalCBOR() ([]byte, error) {
	type fields report
	return cborarray.Marshal((*fields)(r), 7)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *report) UnmarshalCBOR(data []byte) error {
	type fields report
	return cborarray.Unmarshal(data, (*fields)(r), 7)
}
