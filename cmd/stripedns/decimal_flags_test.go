package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeadingZeroIsNotOctal(t *testing.T) {
	for flag, path := range map[string][]string{"ttl": {"record", "set"}, "from": {"zone", "undo"}, "nodes": {"dev"}} {
		command, _, err := newRootCommand().Find(path)
		require.NoError(t, err)
		for text, expected := range map[string]string{"010": "10", "0099": "99", "00": "0", "300": "300"} {
			require.NoError(t, command.Flags().Set(flag, text))
			require.Equal(t, expected, command.Flag(flag).Value.String(), "--%s %s", flag, text)
		}
	}
}
