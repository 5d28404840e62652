package main

import (
	"encoding/base64"
	"os"
	"strings"
	"testing"
)

// A fetched network file says of no adapter how it reaches the chain.
func TestCommandsRunWhereOnlyALaterAdapterHasAFullNode(t *testing.T) {
	n := generateEchoes(t, 2)
	bank := n.Ledger("bank")
	bank.Nodes[0].Chain = nil
	must(t, n.Write(n.layout.File))
	must(t, os.MkdirAll(n.layout.NodeState("bank.node1"), 0o700))
	said := n.ferry("cosmos", "trust", "bank", base64.StdEncoding.EncodeToString(bank.TrustRoot.Data))
	if !strings.Contains(said, "bank.node1 now checks") {
		t.Errorf("it says %q", said)
	}
}
