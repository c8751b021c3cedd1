package xdp

import (
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
)

// ExpandBonds replaces each bond among interfaceNames by its present members. A socket takes frames only from the device that
// receives them, and the kernel runs the program of a bond on its members.
func ExpandBonds(interfaceNames []string) ([]string, error) {
	if len(interfaceNames) == 0 {
		return nil, nil
	}
	links, err := netlink.LinkList()
	if err != nil {
		return nil, fmt.Errorf("list the interfaces for AF_XDP: %w", err)
	}
	return expandBonds(interfaceNames, links)
}

func expandBonds(interfaceNames []string, links []netlink.Link) (expanded []string, err error) {
	for _, name := range interfaceNames {
		index := slices.IndexFunc(links, func(link netlink.Link) bool { return link.Attrs().Name == name && link.Type() == "bond" })
		if index < 0 {
			expanded = append(expanded, name)
			continue
		}
		previousCount := len(expanded)
		for _, link := range links {
			if link.Attrs().MasterIndex == links[index].Attrs().Index {
				expanded = append(expanded, link.Attrs().Name)
			}
		}
		if len(expanded) == previousCount {
			return nil, fmt.Errorf("the bond %q has no member for AF_XDP", name)
		}
	}
	slices.Sort(expanded)
	return slices.Compact(expanded), nil
}
