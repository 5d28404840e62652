package gateway_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// cursorAt returns the cursor that a stream gives once the ledger has passed a height.
func cursorAt(n *testnet.Net, link *client.Link, height uint64) *ferryv1.Cursor {
	stream, err := link.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	defer stream.Close()
	for {
		res, err := stream.Receive()
		if n.Must(err); res.Cursor.Height > height {
			return res.Cursor
		}
	}
}

func wantCursorRefused(t *testing.T, n *testnet.Net, link *client.Link, cursor *ferryv1.Cursor) {
	t.Helper()
	stream, err := link.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Cursor: cursor})
	n.Must(err)
	defer stream.Close()
	for {
		res, err := stream.Receive()
		if err != nil {
			wantFailure(t, err, connect.CodeInvalidArgument, ferryv1.Cause_CAUSE_INVALID, ferryv1.Retry_RETRY_NEVER)
			return
		}
		if res.Height > 0 {
			t.Fatalf("cursor %v was taken: %v", cursor, res)
		}
	}
}

func TestCursorsThatTheLedgerNeverGaveAreRefused(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	own, banks := cursorAt(n, port, 5), cursorAt(n, n.Link("bank", n.Token("bank")), 5)
	for _, cursor := range []*ferryv1.Cursor{
		banks,
		{Height: own.Height + 500},
		{Height: own.Height + 500, Mark: own.Mark},
		{Height: own.Height - 2, Mark: own.Mark},
		{Height: own.Height - 1, Position: 7, Mark: own.Mark},
		{Height: own.Height, Mark: "nonsense"},
	} {
		wantCursorRefused(t, n, port, cursor)
	}

	// A new gateway finds the block in the ledger's history.
	cursorAt(n, port, own.Height+1)
	n.Revive("port.gateway0")
	stream, err := n.Link("port", n.Token("port")).Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Cursor: own})
	n.Must(err)
	if res, err := stream.Receive(); err != nil || res.Cursor.Height != own.Height || res.Cursor.Mark != own.Mark {
		t.Errorf("resuming at %v: %v, %v", own, res, err)
	}
	wantCursorRefused(t, n, n.Link("port", n.Token("port")),
		&ferryv1.Cursor{Height: own.Height - 1, Position: 7, Mark: own.Mark})
}

func TestALedgerMadeAfreshEndsItsGatewayAndItsCursors(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"))
	old := cursorAt(n, n.Link("port", n.Token("port")), 30)
	n.Process("port.node0").Kill()
	n.Must(os.RemoveAll(n.Layout.NodeData("port.node0")))
	n.Must(os.Remove(filepath.Join(n.Layout.ProcessKeys("port.node0"), "watermark")))
	n.OK("vouch", "port") // The machine remembers the blocks, and would refuse to start without them.
	n.Revive("port.node0")

	gateway := n.Process("port.gateway0")
	select {
	case <-gateway.Done():
	case <-n.Ctx.Done():
	}
	if log, _ := os.ReadFile(gateway.Log); !strings.Contains(string(log), "the ledger has gone back") {
		t.Fatalf("the gateway's log: %s", log)
	}
	n.Revive("port.gateway0")
	port := n.Link("port", n.Token("port"))
	wantCursorRefused(t, n, port, old)
	cursorAt(n, port, old.Height)
	wantCursorRefused(t, n, port, old)
}
