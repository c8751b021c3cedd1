package schema

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Strings are encoded as byte strings because wire-format names are not UTF-8.
var (
	EncodingMode = requireMode(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString, FieldName: cbor.FieldNameToTextString, NilContainers: cbor.NilContainerAsEmpty,
	}.EncMode())
	DecodingMode = requireMode(cbor.DecOptions{
		ByteStringToString: cbor.ByteStringToStringAllowed, MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24,
	}.DecMode())
)

func requireMode[M any](mode M, err error) M {
	if err != nil {
		panic(err)
	}
	return mode
}

// EncodeTagged returns tag, followed by the deterministic encoding of value.
func EncodeTagged(tag byte, value any) []byte {
	encoded, err := EncodingMode.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append([]byte{tag}, encoded...)
}
