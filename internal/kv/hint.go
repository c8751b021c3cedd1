package kv

import (
	"fmt"
	"slices"
)

// TagHinted marks a value that continues with the size of its hint (1 byte) and the hint.
//
// A hint says which other keys a reader of the value will need; package zone defines its content. Each member keeps it uncoded
// beside its fragment, so a reader can start those reads before it has a quorum. The value is part of the disk format.
//
// A shard's leader adds the hint when it stores a value. An Evaluator, a Store and a Scanner return values without it.
// A writer's own value must therefore not start with this tag; see Write.ValidateTags.
const TagHinted ValueTag = 16

const (
	// MaxHintSize is the largest hint in bytes.
	MaxHintSize = 255
	// HintHeaderSize covers the tag and the size that precede a hint.
	HintHeaderSize = 2
)

// GetHint returns the hint of value, which it aliases. It is empty if value has none.
func GetHint(value []byte) []byte {
	if len(value) < HintHeaderSize || !HasHintTag(value) || len(value) < HintHeaderSize+int(value[1]) {
		return nil
	}
	return value[HintHeaderSize:][:value[1]]
}

// RemoveHint returns a value of the key without its hint, if it has one. The values of CatalogZone have no ValueTag.
func (k Key) RemoveHint(value []byte) []byte {
	if hint := GetHint(value); hint != nil && k.Zone() != CatalogZone {
		return value[HintHeaderSize+len(hint):]
	}
	return value
}

// HintMaker returns the hint of value, which has at most MaxHintSize bytes. It is empty if value needs none.
type HintMaker func(value []byte) []byte

// AddHint returns value with its hint, or value itself if it needs none. makeHint may be nil.
func AddHint(value []byte, makeHint HintMaker) []byte {
	if makeHint == nil || len(value)+HintHeaderSize+MaxHintSize > MaxValueSize {
		return value
	}
	hint := makeHint(value)
	if len(hint) == 0 {
		return value
	}
	return slices.Concat([]byte{byte(TagHinted), byte(len(hint))}, hint, value)
}

// HasHintTag reports whether value starts with TagHinted.
func HasHintTag(value []byte) bool { return len(value) > 0 && value[0] == byte(TagHinted) }

// ValidateTags returns an error if the write would store a value whose first bytes RemoveHint could take for a hint.
func (w *Write) ValidateTags() error {
	stored := w.Items
	if w.Kind == WriteCompareAndSwap {
		stored = []Item{{Key: w.Key, Value: w.Data}}
	} else if w.Kind != WriteLoad {
		return nil
	}
	for _, item := range stored {
		if HasHintTag(item.Value) && item.Key.Zone() != CatalogZone {
			return fmt.Errorf("the value of key %s starts with tag %d, which is reserved for hints", item.Key, TagHinted)
		}
	}
	return nil
}
