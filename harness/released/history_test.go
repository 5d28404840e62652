package released_test

import (
	"slices"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	"tidewater.example/ferry/harness/audit/buckettest"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/rpc"
)

// serveArchive serves a new directory as a bucket with versions.
func serveArchive(t *testing.T) (dir, url string) {
	dir = t.TempDir()
	bucket, err := buckettest.Start(dir, "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(bucket.Close)
	bucket.MayPrune.Store(true)
	buckettest.UseCredentials()
	return dir, bucket.URL
}

// readEveryBlock asks one node alone, since a gateway would hide one that cannot answer.
func (n *upgrading) readEveryBlock(name string) {
	member, _, _ := strings.Cut(name, ".")
	nodes := n.Network().Ledger(member).Nodes
	node := nodes[slices.IndexFunc(nodes, func(node netfile.Node) bool { return node.Name == name })]
	key, err := identity.LoadKey(n.Layout.AdminKey(member))
	n.Must(err)
	link, err := rpc.NewClient(rpc.ClientConfig{Address: node.Address, Server: node.Key, Key: key})
	n.Must(err)
	defer link.Close()
	alone := ledgerv1connect.NewLedgerServiceClient(link.Client)
	n.until(name+" gives every block", func() bool {
		info, err := alone.Info(n.ctx, &ledgerv1.InfoRequest{})
		if err != nil {
			return false
		}
		stream, err := alone.Follow(n.ctx, &ledgerv1.FollowRequest{
			From: 1, To: info.Height, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_NOTICES},
		})
		n.Must(err)
		defer stream.Close()
		var response *ledgerv1.FollowResponse
		for err == nil && response.GetBlock().GetHeight() < info.Height {
			response, err = stream.Receive()
		}
		return err == nil
	})
}
