package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewater.example/ferry/internal/network/tomlfile"
	"tidewater.example/ferry/internal/wire/member"
)

// A member's inner addresses are in a file of their own, which only its machines have. So having it is what puts a
// machine inside, and no other member's programs meet a field that they do not know. See journal/firewalls.md.

// Inner is where a node is on its member's own network.
type Inner struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	// Front, if set, is where the node dials the front that has its published address.
	Front string `toml:"front,omitempty"`
}

type innerFile struct {
	Nodes []Inner `toml:"nodes,multiline,inline"`
}

// InnerFile is the file of inner addresses that goes with a network file.
func InnerFile(path string) string { return strings.TrimSuffix(path, ".toml") + ".inner.toml" }

// Reach is the address at which this machine dials the node.
func (n Node) Reach() string { return cmp.Or(n.Inner.Address, n.Address) }

// LoadInner gives the nodes any inner addresses that are beside a network file, now and as records list them.
func (n *Network) LoadInner(path string) error {
	path = InnerFile(path)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var inner innerFile
	file, err := tomlfile.Decode(path, text, &inner)
	if err != nil {
		return err
	}
	c := checker{errorf: file.Errorf, used: map[[2]string]string{}}
	c.inner(n, inner.Nodes)
	if len(c.mistakes) > 0 {
		return errors.Join(c.mistakes...)
	}
	n.inner = inner.Nodes
	for i := range n.Ledgers {
		n.placeInside(n.Ledgers[i].Nodes)
	}
	return nil
}

// inner takes a name that a member could publish, since a new node needs its entry before it is listed.
func (c *checker) inner(n *Network, entries []Inner) {
	for i, entry := range entries {
		at := fmt.Sprintf("nodes[%d].", i)
		c.name(at+"name", "node", entry.Name)
		c.address(at+"address", entry.Address)
		if entry.Front != "" {
			c.address(at+"front", entry.Front)
		}
		if entry.Name != "" && !slices.ContainsFunc(n.Ledgers, func(l Ledger) bool {
			return l.Node(entry.Name) != nil || member.Owns(l.Name, entry.Name) && l.Gateway(entry.Name) == nil
		}) {
			c.addf(at+"name", "%.80q is no node of a ledger in the network file", entry.Name)
		}
	}
}

func (n *Network) placeInside(nodes []Node) {
	for i := range nodes {
		if entry := first(n.inner, func(e *Inner) bool { return e.Name == nodes[i].Name }); entry != nil {
			nodes[i].Inner = *entry
		}
	}
}

// UnlistedInner names the nodes that have an inner address and nothing else. They are new, gone or misspelt.
func (n *Network) UnlistedInner() (names []string) {
	for _, entry := range n.inner {
		if !slices.ContainsFunc(n.Ledgers, func(l Ledger) bool { return l.Node(entry.Name) != nil }) {
			names = append(names, entry.Name)
		}
	}
	return names
}

const innerHeader = "# Where your own machines reach your nodes. Keep it beside the network file on each of them.\n\n"

// WriteInner writes the inner addresses of a ledger's nodes beside a network file, which need not exist yet.
func WriteInner(path string, l *Ledger) error {
	var inner innerFile
	for _, node := range l.Nodes {
		inner.Nodes = append(inner.Nodes, node.Inner)
	}
	text, err := toml.Marshal(inner)
	if err != nil {
		return err
	}
	return writePublic(InnerFile(path), append([]byte(innerHeader), text...))
}

// publishAt makes the addresses of a new ledger's nodes their inner ones.
func (l *Ledger) publishAt(outer []string, fronted bool) error {
	if len(outer) != len(l.Nodes) {
		return fmt.Errorf("it has %d nodes and %d outer addresses: give one for each", len(l.Nodes), len(outer))
	}
	for i := range l.Nodes {
		node := &l.Nodes[i]
		node.Inner, node.Address = Inner{Name: node.Name, Address: node.Address}, outer[i]
		if fronted {
			node.Inner.Front = outer[i]
		}
	}
	return nil
}

// CheckAddress returns an error unless address is a host:port that others can dial.
func CheckAddress(address string) error {
	c := checker{used: map[[2]string]string{}}
	c.errorf = func(_, format string, args ...any) error { return fmt.Errorf(format, args...) }
	c.address("", address)
	return errors.Join(c.mistakes...)
}
