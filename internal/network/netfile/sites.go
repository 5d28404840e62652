package netfile

import (
	"maps"
	"net"
	"slices"
)

// SiteOf returns what a node would be lost with: the site of its host, or else that host. It is empty for an unlisted
// loopback address, where a network is only tried out.
func (l *Ledger) SiteOf(node Node) string {
	host := hostOf(node.Reach())
	if site, listed := l.Sites[host]; listed {
		return site
	}
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}

func (c *checker) sites(field string, sites map[string]string) {
	for _, host := range slices.Sorted(maps.Keys(sites)) {
		if c.add(field, CheckName(sites[host])); !validHost(host) {
			c.addf(field, "%.80q is not a host's name or IP", host)
		}
	}
}
