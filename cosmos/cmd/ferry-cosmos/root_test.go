package main

import (
	"context"
	"encoding/base64"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// rootGiver stands for a full node, and answers nothing but the query for its chain's root.
type rootGiver struct {
	modulev1.UnimplementedQueryServer
	root []byte
}

func (g *rootGiver) Status(context.Context, *modulev1.StatusRequest) (*modulev1.StatusResponse, error) {
	return &modulev1.StatusResponse{Root: g.root}, nil
}

// giveRoots has the full node of each of bank's adapters give one of these.
func (n *network) giveRoots(roots ...[]byte) {
	for i, root := range roots {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(n.TB, err)
		server := grpc.NewServer()
		modulev1.RegisterQueryServer(server, &rootGiver{root: root})
		go func() { _ = server.Serve(listener) }() // The command reports a node that does not answer.
		n.Cleanup(server.Stop)
		n.Ledger("bank").Nodes[i].Chain[adapter.SettingGRPC] = listener.Addr().String()
	}
	must(n.TB, n.Write(n.layout.File))
}

func TestTheFirstAdaptersFullNodeCannotChooseThePrintedRoot(t *testing.T) {
	n := generateEchoes(t, 3)
	sound := n.Ledger("bank").TrustRoot.Data
	forged := func(chainID string) []byte {
		root, err := attestation.DecodeRoot(sound)
		must(t, err)
		root.ChainID = chainID
		return root.TrustRoot().Data
	}

	n.giveRoots(forged("other"), sound, sound)
	if got, want := n.ferry("cosmos", "root", "bank"), base64.StdEncoding.EncodeToString(sound); got != want {
		t.Errorf("it prints %s, and two of three full nodes give %s", got, want)
	}
	n.giveRoots(forged("other"), forged("third"), sound)
	if said := n.complaint("cosmos", "root", "bank"); !strings.Contains(said, "no one root comes from") {
		t.Errorf("where no two full nodes agree, it says %q", said)
	}
}
