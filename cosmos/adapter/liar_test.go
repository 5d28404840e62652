package adapter_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	ics23 "github.com/cosmos/ics23/go"
	"google.golang.org/grpc"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/internal/adapter/adaptertest"
	"tidewater.example/ferry/internal/testkit/ledgertest"
)

// quickChain describes a chain of one validator and some other nodes, whose ledger makes a block in each of its own.
func quickChain(t testing.TB, nodes int) []chain.Config {
	spec := adaptertest.SpecOf(ledgertest.NewWorld().Spec)
	spec.Interval, spec.EmptyBlocks = 50*time.Millisecond, true
	configs := configure(t, spec, 1, nodes)
	for _, node := range configs[0].Nodes {
		node.Settings[local.SettingKeep] = "100000"
	}
	return configs
}

func run(t testing.TB, config chain.Config) (stop func()) {
	node, err := local.Start(config)
	must(t, err)
	stop = sync.OnceFunc(func() { must(t, node.Stop()) })
	t.Cleanup(stop)
	return stop
}

// patient configures an adapter for which no stall of a busy machine makes a header old.
func patient(config chain.Config) chain.Config {
	config = local.ForAdapter(config)
	config.Interval = time.Minute
	return config
}

func open(t testing.TB, config chain.Config) *adapter.Chain {
	opened, err := adapter.Open(t.Context(), config)
	must(t, err)
	t.Cleanup(func() { must(t, opened.Close()) })
	return opened
}

func linkTo(t testing.TB, config chain.Config) *link.Node {
	settings := config.Nodes[config.Index].Settings
	node, err := link.Dial(settings[adapter.SettingRPC], settings[adapter.SettingGRPC])
	must(t, err)
	t.Cleanup(func() { must(t, node.Close()) })
	return node
}

// reach returns a final height that is at least the given one.
func reach(t testing.TB, opened *adapter.Chain, height uint64) uint64 {
	t.Helper()
	for ticks, limit := time.Tick(20*time.Millisecond), time.Now().Add(2*time.Minute); ; <-ticks {
		at, err := opened.Await(t.Context(), chain.Progress{})
		if err == nil && at.Final >= height {
			return at.Final
		}
		if time.Now().After(limit) {
			t.Fatalf("the adapter is at block %d, and does not reach %d: %v", at.Final, height, err)
		}
	}
}

// awaitRefusal fails if the adapter answers before it gives a reason.
func awaitRefusal(t *testing.T, opened *adapter.Chain, reason string) {
	t.Helper()
	for ticks, limit := time.Tick(20*time.Millisecond), time.Now().Add(2*time.Minute); ; <-ticks {
		at, err := opened.Await(t.Context(), chain.Progress{})
		if err == nil || time.Now().After(limit) {
			t.Fatalf("the adapter gives block %d and %v, want %q", at.Final, err, reason)
		}
		if strings.Contains(err.Error(), reason) {
			return
		}
	}
}

type (
	query  = cmtservice.ABCIQueryRequest
	answer = cmtservice.ABCIQueryResponse
	// A lie answers a query of the store, with the help of a sound node.
	lie func(asked query, sound func(query) *answer) *answer
)

// A liar is the gRPC side of a full node. It never tells of a rotation.
type liar struct {
	cmtservice.UnimplementedServiceServer
	modulev1.UnimplementedQueryServer
	sound     *link.Node
	lie       atomic.Pointer[lie]
	falsePath atomic.Bool
	restarted atomic.Bool
}

// behindLiar changes an adapter's config to reach its node through one.
func behindLiar(t *testing.T, config chain.Config) (chain.Config, *liar) {
	l, server := &liar{sound: linkTo(t, config)}, grpc.NewServer()
	cmtservice.RegisterServiceServer(server, l)
	modulev1.RegisterQueryServer(server, l)
	authtypes.RegisterQueryServer(server, &dearAuth{sound: authtypes.NewQueryClient(l.sound.GRPC)})
	banktypes.RegisterQueryServer(server, &soundBank{sound: banktypes.NewQueryClient(l.sound.GRPC)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }() // The adapter reports a node that does not answer.
	t.Cleanup(server.Stop)
	config.Nodes = slices.Clone(config.Nodes)
	config.Nodes[0].Settings = maps.Clone(config.Nodes[0].Settings)
	config.Nodes[0].Settings[adapter.SettingGRPC] = listener.Addr().String()
	return config, l
}

func (l *liar) ABCIQuery(ctx context.Context, asked *query) (_ *answer, failed error) {
	sound := func(asked query) *answer {
		given, err := cmtservice.NewServiceClient(l.sound.GRPC).ABCIQuery(ctx, &asked)
		if err != nil {
			given, failed = new(answer), err
		}
		return given
	}
	var given *answer
	if tell := l.lie.Load(); tell != nil {
		given = (*tell)(*asked, sound)
	} else {
		given = sound(*asked)
	}
	return given, failed
}

func (l *liar) Status(context.Context, *modulev1.StatusRequest) (*modulev1.StatusResponse, error) {
	if l.restarted.Load() {
		return nil, errors.New("no block has run yet")
	}
	return new(modulev1.StatusResponse), nil
}

func (l *liar) Path(ctx context.Context, asked *modulev1.PathRequest) (*modulev1.PathResponse, error) {
	given, err := l.sound.Module.Path(ctx, asked)
	if err == nil && l.falsePath.Load() {
		given.Path[0][0]++
	}
	return given, err
}

func TestAFullNodeCannotMakeUpARecordOrAValue(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	run(t, config)
	config, node := behindLiar(t, patient(config))
	opened := open(t, config)
	// The adapter reads the registry for itself only when that changes.
	height, registry := reach(t, opened, 5), []byte("R")

	for name, tell := range map[string]lie{
		"changes the value": func(asked query, sound func(query) *answer) *answer {
			given := sound(asked)
			var proof ics23.CommitmentProof
			if proof.Unmarshal(given.ProofOps.Ops[0].Data) == nil && proof.GetExist() != nil {
				given.Value[len(given.Value)-1]++
				proof.GetExist().Value = given.Value
				given.ProofOps.Ops[0].Data, _ = proof.Marshal()
			}
			return given
		},
		"proves that another key is absent": func(asked query, sound func(query) *answer) *answer {
			asked.Data = append(asked.Data, 0)
			return sound(asked)
		},
		"proves another key's value": func(asked query, sound func(query) *answer) *answer {
			asked.Data = []byte("params")
			return sound(asked)
		},
		"proves an earlier state": func(asked query, sound func(query) *answer) *answer {
			asked.Height -= 2
			return sound(asked)
		},
		"gives no proof": func(asked query, sound func(query) *answer) *answer {
			asked.Prove = false
			return sound(asked)
		},
	} {
		height = reach(t, opened, height+1)
		state, err := opened.State(t.Context(), height)
		must(t, err)
		node.lie.Store(&tell)
		if value, err := state.Get(t.Context(), registry); err == nil {
			t.Errorf("a node that %s has the value %.20q believed", name, value)
		}
		if _, err := state.(chain.BulkState).GetMany(t.Context(), [][]byte{[]byte("H"), registry}); err == nil {
			t.Errorf("a node that %s has many values believed", name)
		}
		if _, err := opened.Block(t.Context(), height); err == nil {
			t.Errorf("a node that %s has a record believed", name)
		}
		node.lie.Store(nil)
		if value, err := state.Get(t.Context(), registry); len(value) == 0 || err != nil {
			t.Errorf("after a node that %s, the truth is %.20q: %v", name, value, err)
		}
		_, err = opened.Block(t.Context(), height)
		must(t, err)
	}

	node.falsePath.Store(true)
	if _, err := opened.Block(t.Context(), height); err == nil {
		t.Error("a block comes with an attestation that nobody would take")
	}
}

func TestAnEarlierStateAndManyKeysAreProven(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	run(t, config)
	config, node := behindLiar(t, patient(config))
	opened := open(t, config)
	height := reach(t, opened, 10) - 5
	state, err := opened.State(t.Context(), height)
	must(t, err)

	// This is how the SDK answers while it commits a block that deletes the key.
	var committing atomic.Bool
	var askedAt atomic.Int64
	node.lie.Store(new(lie(func(asked query, sound func(query) *answer) *answer {
		if askedAt.Store(asked.Height); !committing.Swap(true) {
			return &answer{Code: sdkerrors.ErrPanic.ABCICode()}
		}
		return sound(asked)
	})))
	var keys [][]byte
	for key := range 256 {
		keys = append(keys, []byte{byte(key)})
	}
	var got [][]byte
	for len(got) < len(keys) {
		more, err := state.(chain.BulkState).GetMany(t.Context(), keys[len(got):])
		must(t, err)
		got = append(got, more...)
	}
	want, err := node.sound.Module.Value(link.At(t.Context(), askedAt.Load()), &modulev1.ValueRequest{MoreKeys: keys})
	must(t, err)
	if want.Height != height || !slices.EqualFunc(got, want.MoreValues, bytes.Equal) || got['R'] == nil {
		t.Errorf("after block %d the values are %.20q, and after block %d %.20q", height, got, want.Height,
			want.MoreValues)
	}
}

func TestANodeThatFailedItsQueriesMustShowANewBlock(t *testing.T) {
	t.Parallel()
	configs := quickChain(t, 2)
	stopValidator := run(t, configs[0])
	run(t, configs[1])
	config, node := behindLiar(t, patient(configs[1]))
	opened := open(t, config)
	reach(t, opened, 1)
	stopValidator()
	for _, restarted := range []bool{true, false} {
		node.restarted.Store(restarted)
		if at, err := opened.Await(t.Context(), chain.Progress{}); err == nil {
			t.Errorf("the adapter answers from block %d", at.Final)
		}
	}
}
