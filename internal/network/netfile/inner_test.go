package netfile_test

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
)

func withInner(t *testing.T, inner string) (path string) {
	layout := netfile.In(t.TempDir())
	_, err := netfile.Generate(layout, netfile.Plan{
		Name: "harbour", Member: "port", Hosts: []string{"port.example"}, BasePort: 7000,
		Ledgers: []netfile.LedgerPlan{{Ledger: netfile.Ledger{Name: "port", Engine: netfile.Comet}, ValidatorCount: 1}},
	})
	if err == nil {
		err = os.WriteFile(netfile.InnerFile(layout.File), []byte(inner), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return layout.File
}

func TestInnerAddressesOutlastRecordsAndAreNeverPublished(t *testing.T) {
	path := withInner(t, "\ufeffnodes = [\r\n{ name = 'port.node0', address = 'inside:1' },\r\n"+
		"{ name = 'port.node1', address = 'inside:2' },\r\n]\r\n")
	stamp := netfile.Stamp(path)
	network, err := netfile.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if unlisted := network.UnlistedInner(); len(unlisted) != 1 || unlisted[0] != "port.node1" {
		t.Errorf("%v are unlisted", unlisted)
	}
	part := network.Part("port")
	added := netfile.Node{Name: "port.node1", Address: "port.example:1", ConsensusAddress: "b:2"}
	added.Key[0] = 1
	part.Ledgers[0].Nodes = append(part.Ledgers[0].Nodes, added)
	record := part.Describe("port")
	record.Key, record.Number = network.Member("port").Key, 1
	nodes := network.With(record).Ledger("port").Nodes
	if nodes[0].Reach() != "inside:1" || nodes[1].Reach() != "inside:2" || nodes[0].Address != "port.example:7000" ||
		strings.Contains(string(record.Description), "inside") {
		t.Errorf("the nodes are %+v, and the record has:\n%s", nodes, record.Description)
	}

	glance := netfile.GlanceAt(path)
	if err := os.Remove(netfile.InnerFile(path)); err != nil {
		t.Fatal(err)
	}
	now := netfile.Stamp(path)
	network, err = network.Reload(path, stamp, now)
	if err != nil || now.Equal(stamp) || glance == netfile.GlanceAt(path) ||
		network.Ledger("port").Nodes[0].Reach() != "port.example:7000" {
		t.Errorf("a running process would miss the file's removal: %v", err)
	}
}

func TestAWrongInnerAddressIsNamed(t *testing.T) {
	const first = "{ name = 'port.node0', address = 'a:1' }, "
	for entries, want := range map[string]string{
		"{ name = 'port.node0', address = 'a' }":           "nodes[0].address",
		"{ name = 'port.node0' }":                          "nodes[0].address",
		"{ name = 'port.node0', inner = 'a:1' }":           "nodes[0].inner",
		"{ name = 'bank.node0', address = 'a:1' }":         "is no node",
		"{ name = 'port.gateway0', address = 'a:1' }":      "is no node",
		first + "{ name = 'port.node0', address = 'a:2' }": "nodes[1].name",
		first + "{ name = 'port.node1', address = 'a:1' }": "nodes[1].address",
	} {
		_, err := netfile.Load(withInner(t, "nodes = ["+entries+"]"))
		if err == nil || !strings.Contains(err.Error(), "network.inner.toml") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", entries, err, want)
		}
	}
}
