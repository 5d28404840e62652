package disks_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/proof"
)

func TestHistorySurvivesReplacingEveryValidatorUnderLoadWithNoArchive(t *testing.T) {
	const callers = 4
	n := start(t)
	app, port := n.Client("port"), n.Network.Ledger("port")
	var load errgroup.Group
	var enough atomic.Bool
	var sent, settled atomic.Int64
	for range callers {
		load.Go(func() error {
			for !enough.Load() {
				key := fmt.Sprint("call-", sent.Add(1))
				if _, err := app.Call(n.Ctx,
					client.Call{From: "echo", To: "bank/echo", Key: key, Payload: []byte(key)}); err != nil {
					return err
				}
				settled.Add(1)
			}
			return nil
		})
	}
	var nodes []*ledger.Client
	for i, node := range port.Nodes {
		wanted := settled.Load() + 3*callers
		n.Until("more calls settle", func() bool { return settled.Load() >= wanted })
		n.Process(node.Name).Kill()
		keys := n.Layout.ProcessKeys(node.Name)
		n.Must(errors.Join(os.RemoveAll(n.Layout.NodeData(node.Name)),
			os.Remove(filepath.Join(keys, "watermark")), os.Remove(filepath.Join(keys, "last-signed"))))
		n.Revive(node.Name)
		nodes = append(nodes, dialNode(t, n, i))
		n.Until("the empty node answers", func() bool {
			_, err := nodes[i].Info(n.Ctx, &ledgerv1.InfoRequest{})
			return err == nil
		})
	}
	enough.Store(true)
	n.Must(load.Wait())

	stream, err := n.Link("port", n.Token("port")).Outcomes(n.Ctx, &ferryv1.OutcomesRequest{})
	n.Must(err)
	for index := uint64(0); index < uint64(sent.Load()); {
		response, err := stream.Receive()
		n.Must(err)
		for _, outcome := range response.Outcomes {
			if index++; outcome.Index != index || string(outcome.Result) != outcome.Key {
				t.Fatalf("outcome %d of the stream is %v", index, outcome)
			}
			for _, node := range nodes {
				checkProof(t, n, node, outcome, response.Height)
			}
		}
	}
}

// dialNode returns a client of one of port's nodes alone.
func dialNode(t *testing.T, n *testnet.Net, node int) *ledger.Client {
	key, err := identity.LoadKey(n.Layout.AdminKey("port"))
	n.Must(err)
	c, err := ledger.Dial(ledger.Config{
		Network: n.Network.Name, Name: "port", Key: key, Logger: slog.New(slog.DiscardHandler),
		Nodes: ledger.AtTheirWord(ledger.NodesOf(n.Network.Ledger("port"))[node]),
	})
	n.Must(err)
	t.Cleanup(c.Close)
	return c
}

func checkProof(t *testing.T, n *testnet.Net, node *ledger.Client, outcome *ferryv1.Outcome, height uint64) {
	t.Helper()
	n.Until("the node has the outcome's block", func() bool {
		info, _ := node.Info(n.Ctx, &ledgerv1.InfoRequest{})
		return info.GetHeight() >= height
	})
	exported, err := proof.Export(n.Ctx, node, "echo", outcome.Key)
	n.Must(err)
	trusted := proof.Trust{
		Network: n.Network.Name, Ledger: "port", Root: n.Network.Genesis(n.Network.Ledger("port")).Root,
	}
	proven, err := proof.Verify(attest.NewVerifiers(), trusted, exported)
	n.Must(err)
	if proven.Index != outcome.Index || proven.Height != height || !proven.Sent([]byte(outcome.Key)) {
		t.Fatalf("%v is proven as %+v", outcome, proven)
	}
}
