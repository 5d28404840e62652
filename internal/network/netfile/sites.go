package netfile

import (
	"maps"
	"net"
	"slices"
	"strings"
)

// SiteOf returns what a node would be lost with: the site of its host, or else that host. It is empty for an unlisted
// loopback address, where a network is only tried out.
func (l *Ledger) SiteOf(node Node) string {
	host := hostOf(node.Reach())
	if site, listed := l.Sites[host]; listed {
		return site
	}
	if IsLoopback(host) {
		return ""
	}
	return host
}

// IsLoopback goes by a host's name or IP alone, so that every machine gives the same answer.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// IsOnLoopback reports whether the ledger is only tried out on one machine.
func (l *Ledger) IsOnLoopback() bool {
	return !slices.ContainsFunc(l.Nodes, func(node Node) bool {
		return slices.ContainsFunc([]string{node.Address, node.ConsensusAddress, node.Inner.Address},
			func(address string) bool { return address != "" && !IsLoopback(hostOf(address)) })
	})
}

func (c *checker) sites(field string, sites map[string]string) {
	for _, host := range slices.Sorted(maps.Keys(sites)) {
		if c.add(field, CheckName(sites[host])); !validHost(host) {
			c.addf(field, "%.80q is not a host's name or IP", host)
		}
	}
}
