// Package pods describes a member's processes for the Helm chart in deploy/helm. See journal/kubernetes.md.
package pods

import (
	"crypto/sha256"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/internal/network/netfile"
)

// Values is the part of the chart's values that follows from the network. It holds no secret.
type Values struct {
	// Files is what Unpack takes, and Digest changes with the network file in it.
	Files     []byte    `json:"files"`
	Digest    string    `json:"digest"`
	Processes []Process `json:"processes"`
}

// Process is what one pod runs.
type Process struct {
	Name string       `json:"name"`
	Role netfile.Role `json:"role"`
	// Object names its StatefulSet and its Secret.
	Object string `json:"object"`
	// Listens has a port for each flag that needs one.
	Listens []Port `json:"listens"`
}

// Port is one on which a process listens. No other process has its Name.
type Port struct {
	Flag      string    `json:"flag"`
	Name      string    `json:"name"`
	Port      int       `json:"port"`
	Addresses []Address `json:"addresses"`
}

// Address leads to a Port. A Service stands for each Host. That of an Inner one is for the member's own machines.
type Address struct {
	Host    string `json:"host"`
	Service string `json:"service"`
	Port    int    `json:"port"`
	Inner   bool   `json:"inner"`
}

var notInALabel = regexp.MustCompile(`[^a-z0-9]+`)

// Kubernetes refuses a Service with a longer name, and gives a StatefulSet with one no pod.
const longestService, longestObject = 63, 52

// label ends a name that is too long with its hash, which keeps it apart from others that begin alike.
func label(name string, longest int) string {
	plain := notInALabel.ReplaceAllString(strings.ToLower(name), "-")
	if len(plain) <= longest {
		return plain
	}
	hash := fmt.Sprintf("-%.5x", sha256.Sum256([]byte(plain)))
	return plain[:longest-len(hash)] + hash
}

func objectOf(p netfile.Process) string { return label(p.Name, longestObject) }

// serviceOf keeps the first part of a cluster's own name, which then needs no other name server.
func serviceOf(host string) string {
	parts := strings.Split(host, ".")
	if len(parts) == 1 && net.ParseIP(host) == nil || len(parts) > 2 && parts[2] == "svc" {
		return label(parts[0], longestService)
	}
	return label("at-"+host, longestService)
}

func addressOf(address string, inner bool) Address {
	host, text, _ := net.SplitHostPort(address) // The network file is valid.
	port, _ := strconv.Atoi(text)
	return Address{host, serviceOf(host), port, inner}
}

// portsOf counts all other addresses of a ledger as inner ones, once any of its nodes has two.
func portsOf(p netfile.Process) []Port {
	if p.Role == netfile.RoleRelay {
		return []Port{}
	}
	walled := slices.ContainsFunc(p.Ledger.Nodes, func(n netfile.Node) bool { return n.Inner.Address != "" })
	port := func(flag string, first Address) Port {
		return Port{flag, fmt.Sprintf("p%.6x", sha256.Sum256([]byte(p.Name+" "+flag))), first.Port, []Address{first}}
	}
	if p.Role == netfile.RoleGateway {
		return []Port{port("listen", addressOf(p.Address, walled))}
	}
	main := port("listen", addressOf(p.Reach(), p.Reach() != p.Address))
	if p.Reach() != p.Address && p.Inner.Front == "" {
		main.Addresses = append(main.Addresses, addressOf(p.Address, false))
	}
	return []Port{main, port("consensus-listen", addressOf(p.Ledger.Nodes[p.Index].ConsensusAddress, walled))}
}

// Describe returns the values for some of a network's processes.
func Describe(layout netfile.Layout, processes []netfile.Process) (values Values, err error) {
	isInner := map[string]bool{}
	for _, p := range processes {
		if p.Role == netfile.RoleLedger && p.Ledger.Engine != netfile.Comet {
			return values, fmt.Errorf("the chart runs only CometBFT's nodes, and %s is none", p.Name)
		}
		described := Process{Name: p.Name, Role: p.Role, Object: objectOf(p), Listens: portsOf(p)}
		for _, port := range described.Listens {
			for _, address := range port.Addresses {
				if inner, seen := isInner[address.Service]; seen && inner != address.Inner {
					return values, fmt.Errorf("%s has both inner and outer addresses, and the chart makes one Service "+
						"for a host: give each kind hosts of its own", address.Host)
				}
				isInner[address.Service] = address.Inner
			}
		}
		values.Processes = append(values.Processes, described)
	}
	public, err := readPublic(layout)
	if err != nil {
		return values, err
	}
	values.Digest = fmt.Sprintf("%x", sha256.Sum256(slices.Concat(public.Network, public.Inner)))
	values.Files, err = public.pack()
	return values, err
}
