// Package pods describes a member's processes for the Helm chart in deploy/helm. See journal/kubernetes.md.
package pods

import (
	"crypto/sha256"
	"fmt"
	"net"
	"regexp"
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

// Port is one of a process's published addresses. A Service stands for each Host.
type Port struct {
	Flag    string `json:"flag"`
	Host    string `json:"host"`
	Service string `json:"service"`
	Port    int    `json:"port"`
}

var notInALabel = regexp.MustCompile(`[^a-z0-9]+`)

func label(name string) string { return notInALabel.ReplaceAllString(strings.ToLower(name), "-") }

// serviceOf keeps the first part of a cluster's own name, which then needs no other name server.
func serviceOf(host string) string {
	parts := strings.Split(host, ".")
	if len(parts) == 1 && net.ParseIP(host) == nil || len(parts) > 2 && parts[2] == "svc" {
		return label(parts[0])
	}
	return label("at-" + host)
}

// Describe returns the values for some of a network's processes.
func Describe(layout netfile.Layout, processes []netfile.Process) (values Values, err error) {
	for _, p := range processes {
		addresses := [][2]string{{"listen", p.Address}}
		switch {
		case p.Role == netfile.RoleRelay:
			addresses = nil
		case p.Role == netfile.RoleLedger && p.Ledger.Engine != netfile.Comet:
			return values, fmt.Errorf("the chart runs only CometBFT's nodes, and %s is none", p.Name)
		case p.Role == netfile.RoleLedger:
			addresses = append(addresses, [2]string{"consensus-listen", p.Ledger.Nodes[p.Index].ConsensusAddress})
		}
		described := Process{Name: p.Name, Role: p.Role, Object: label(p.Name), Listens: []Port{}}
		for _, address := range addresses {
			host, text, _ := net.SplitHostPort(address[1]) // The network file is valid.
			port, _ := strconv.Atoi(text)
			described.Listens = append(described.Listens, Port{address[0], host, serviceOf(host), port})
		}
		values.Processes = append(values.Processes, described)
	}
	public, err := readPublic(layout)
	if err != nil {
		return values, err
	}
	values.Digest = fmt.Sprintf("%x", sha256.Sum256(public.Network))
	values.Files, err = public.pack()
	return values, err
}
