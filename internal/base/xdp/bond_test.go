package xdp

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

func TestBondStandsForItsMembers(t *testing.T) {
	links := []netlink.Link{
		&netlink.Bond{LinkAttrs: netlink.LinkAttrs{Name: "bond0", Index: 1}},
		&netlink.Bond{LinkAttrs: netlink.LinkAttrs{Name: "bond1", Index: 2}},
		&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "eth0", Index: 3, MasterIndex: 1}},
		&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "eth1", Index: 4, MasterIndex: 1}},
		&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "eth2", Index: 5}},
	}
	actual, err := expandBonds([]string{"eth2", "bond0", "eth1"}, links)
	require.NoError(t, err)
	require.Equal(t, []string{"eth0", "eth1", "eth2"}, actual)
	_, err = expandBonds([]string{"eth2", "bond1"}, links)
	require.ErrorContains(t, err, `the bond "bond1" has no member`)
}
