package rrset

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMisspelledConditionIsRejectedInEveryEncoding(t *testing.T) {
	for _, field := range []string{"if_versions", "IfAbsent", `\u0069f_match`, `i\u0066_match`} {
		require.ErrorContains(t, json.Unmarshal([]byte(`{"`+field+`":true}`), new(Edit)), "unknown condition", field)
	}
}
