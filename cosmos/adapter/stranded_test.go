package adapter_test

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/x/ferry"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stranding is the RPC of a full node whose first transaction the validators have dropped. While that is valid it
// makes the next a duplicate.
type stranding struct {
	*testing.T
	validator *local.Node
	behind    http.Handler

	mu       sync.Mutex
	stranded sdk.Tx
}

func (s *stranding) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	var request rpctypes.RPCRequest
	if json.Unmarshal(body, &request) == nil && request.Method == "broadcast_tx_sync" {
		if result := s.take(request.Params); result != nil {
			_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(request.ID, result))
			return
		}
	}
	s.behind.ServeHTTP(w, r)
}

func (s *stranding) take(params []byte) *coretypes.ResultBroadcastTx {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stranded == nil {
		var offer struct{ Tx []byte }
		err := json.Unmarshal(params, &offer)
		if err == nil {
			s.stranded, err = s.validator.App.TxDecode(offer.Tx)
		}
		if err != nil {
			s.Error(err)
		}
		return &coretypes.ResultBroadcastTx{}
	}
	last := int64(s.stranded.(sdk.TxWithTimeoutHeight).GetTimeoutHeight())
	if last > 0 && s.validator.App.LastBlockHeight() > last {
		return nil
	}
	return &coretypes.ResultBroadcastTx{Codespace: ferry.ErrDuplicate.Codespace(), Code: ferry.ErrDuplicate.ABCICode()}
}

func TestATransactionThatTheValidatorsDroppedIsSoonGivenAgain(t *testing.T) {
	const enoughBlocks = 80
	world := ledgertest.NewWorld("peer")
	spec := adaptertest.SpecOf(world.Spec)
	spec.Interval, spec.EmptyBlocks = 250*time.Millisecond, true
	config := configure(t, spec, 1, 1)[0]
	validator, err := local.Start(config)
	must(t, err)
	t.Cleanup(func() { must(t, validator.Stop()) })

	config = local.ForAdapter(config)
	settings := maps.Clone(config.Nodes[0].Settings)
	behind := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: settings[adapter.SettingRPC]})
	full := httptest.NewServer(&stranding{T: t, validator: validator, behind: behind})
	t.Cleanup(full.Close)
	settings[adapter.SettingRPC], config.Nodes[0].Settings = full.Listener.Addr().String(), settings
	opened, err := adapter.Open(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { must(t, opened.Close()) })

	op := ledgertest.Send("peer", "echo", "a", nil)
	batch := txn.Batch{Session: ledgertest.NewSession(world.Gateway), Sequence: 1, Ops: []txn.Op{op}}
	raw := batch.Sign(txn.Target{Network: world.Network, Ledger: world.Ledger}, world.Gateway)
	tx, err := broker.Parse(world.Network, world.Ledger, raw)
	must(t, err)
	for at, offers := (chain.Progress{}), 0; offers < enoughBlocks; {
		now, err := opened.Await(t.Context(), at)
		if err != nil {
			time.Sleep(spec.Interval)
			continue
		}
		for height := at.Final + 1; height <= now.Final; height++ {
			block, err := opened.Block(t.Context(), height)
			if must(t, err); len(block.GetResults()) > 0 {
				return
			}
		}
		if now.Final > at.Final && opened.Submit(t.Context(), []*broker.Tx{tx}) == nil {
			offers++
		}
		at = now
	}
	t.Errorf("the batch has not run after %d blocks", enoughBlocks)
}
