package history

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCheckCounter(t *testing.T) {
	for name, test := range map[string]struct {
		// operations follow an acknowledged Set of the value 1.
		operations []Operation
		expected   error
	}{
		"current":              {[]Operation{newSet(20, 2, Succeeded), newLookup(30, 2, "")}, nil},
		"concurrent":           {[]Operation{newSet(20, 2, Succeeded), newLookup(21, 1, "")}, nil},
		"unknown applies late": {[]Operation{newSet(20, 2, Unknown), newLookup(30, 1, ""), newLookup(40, 2, "")}, nil},
		"stale":                {[]Operation{newSet(20, 2, Succeeded), newLookup(30, 1, "")}, ErrNotLinearizable},
		"older than a lookup":  {[]Operation{newSet(20, 2, Unknown), newLookup(30, 2, ""), newLookup(40, 1, "")}, ErrNotLinearizable},
		"unwritten":            {[]Operation{newLookup(30, 2, "")}, ErrUnwrittenValue},
		"older version":        {[]Operation{newLookup(20, 1, "02"), newLookup(30, 1, "01")}, ErrVersionOrder},
	} {
		assert.ErrorIs(t, CheckCounter(append(test.operations, newSet(10, 1, Succeeded))), test.expected, name)
	}
}
