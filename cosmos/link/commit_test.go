package link_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/cosmos/link"
)

// R22: the node has the next block, and with it the fourth precommit, from the third time that it is asked.
func TestOnlyAnEarlyPrecommitIsWorthWaitingForTheFullCommit(t *testing.T) {
	for first, want := range map[int64]int{0: 3, -1: 4} {
		var asked atomic.Int32
		commit := func(*rpctypes.Context, *int64) (*coretypes.ResultCommit, error) {
			full, seconds := asked.Add(1) >= 3, []int64{first, 1, 1}
			if full {
				seconds = append(seconds, 1)
			}
			signed := new(types.Commit)
			for _, second := range seconds {
				signed.Signatures = append(signed.Signatures,
					types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, Timestamp: time.Unix(second, 0).UTC()})
			}
			return coretypes.NewResultCommit(new(types.Header), signed, full), nil
		}
		mux := http.NewServeMux()
		rpcserver.RegisterRPCFuncs(mux, map[string]*rpcserver.RPCFunc{"commit": rpcserver.NewRPCFunc(commit, "height")},
			cmtlog.NewNopLogger())
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		node, err := link.Dial(server.Listener.Addr().String(), server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = node.Close() })
		signed, err := node.SignedHeader(t.Context(), 7)
		if err != nil || len(signed.Commit.Signatures) != want {
			t.Errorf("with a precommit of second %d, want %d precommits: %v, %v", first, want, signed.Commit, err)
		}
	}
}
