package kv

// MaxValueSize is the largest stored value in bytes. A stripe is limited to under half of it,
// because an intent holds an old and a new stripe.
const MaxValueSize = 1 << 20

// Kind says in which form a member holds a key.
type Kind uint8

// The values are part of the disk and wire formats.
const (
	// Absent means that the member holds nothing for the key.
	Absent Kind = iota
	// Tombstone is a deletion that some member may not have applied yet.
	Tombstone
	// Full is a whole sealed value (erasure.Seal), kept until every member has applied it.
	Full
	// Fragment is this member's part of a sealed value.
	Fragment
)

// Record is what one member holds for one key.
type Record struct {
	Kind Kind
	// Version is the index of the write; 0 for Absent.
	Version Index
	// Data is the sealed value or its fragment; empty for Absent and Tombstone.
	Data []byte
}

// KeyedRecord is a record with its key.
type KeyedRecord struct {
	Key Key
	Record
}

// View describes the state that a member's reply was read from.
type View struct {
	Epoch          Epoch
	CatalogVersion CatalogVersion
	// AsOf is the member's applied index, or that of a write-back of the key if that is higher.
	AsOf Index
}

// Reply is a member's response to a read of one key, and the content of a write-back.
type Reply struct {
	View
	Record
	// MayBeLost is set, with Absent in place of any record, if the shard has lost writes that may include this key.
	MayBeLost bool
	// Applied is the member's applied index, which no write-back raises.
	Applied Index
	// AbsentSince is set with Absent: no write of the key has an index above it and at or below Applied.
	AbsentSince Index
	// IsPending is set by a member of a cell that holds an invalidation of the key above AsOf, so that Record may be outdated.
	IsPending bool
}

// Item is a key with its plain value.
type Item struct {
	Key   Key    `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
}

// ValueTag is the first byte of every value outside CatalogZone.
type ValueTag byte

// The values are part of the disk format.
const (
	// TagStripe marks the DNS records of one name and its subtree (package zone).
	TagStripe ValueTag = 1
	// TagIntent marks a stripe that a multi-stripe update is changing (package transaction).
	TagIntent ValueTag = 2
	// TagStatus marks the status record of a multi-stripe update (package transaction).
	TagStatus ValueTag = 3
	// TagLock, TagParticipant and TagAbortFloor belong to package transaction, which only reads TagIntent and TagStatus.
	TagLock        ValueTag = 4
	TagParticipant ValueTag = 5
	TagAbortFloor  ValueTag = 6
	// TagPage marks a part of the index of a signed zone's NSEC3 or NSEC chain (package zone).
	TagPage ValueTag = 8
	// TagChildCount marks a counter of the children of a split point (package childcount).
	TagChildCount ValueTag = 7
	// TagMirror marks the copy of a stripe or page that lies in another shard (package mirror).
	TagMirror ValueTag = 17
	// TagUseCount marks the count behind the version of a name without a stripe, and the lists of such names (package update).
	TagUseCount ValueTag = 18
	// TagOwningLeaf marks a page whose NSEC3 records are in no stripe (package zone). It needs Format4.
	TagOwningLeaf ValueTag = 19
)

// HoldsRecords reports whether a value with this tag has records of its zone that are no copies.
func (t ValueTag) HoldsRecords() bool { return t == TagStripe || t == TagOwningLeaf }

// HasValue reports whether the record is a full copy or a fragment.
func (r Record) HasValue() bool { return r.Kind == Full || r.Kind == Fragment }
