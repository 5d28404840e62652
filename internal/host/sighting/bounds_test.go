package sighting

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
)

// A parrot gives the same answers to anyone.
type parrot struct {
	sightingv1connect.UnimplementedSightingServiceHandler
	shown [][]byte
	lent  *sightingv1.KeepRequest
}

func (p parrot) Register(server *connect.Server) {
	sightingv1connect.RegisterSightingServiceHandler(server, p)
}

func (p parrot) Attestations(
	context.Context, *sightingv1.AttestationsRequest,
) (*sightingv1.AttestationsResponse, error) {
	return &sightingv1.AttestationsResponse{Attestations: p.shown}, nil
}

func (p parrot) Lend(context.Context, *sightingv1.LendRequest) (*sightingv1.LendResponse, error) {
	return &sightingv1.LendResponse{List: p.lent}, nil
}

func TestAnAskerDecodesOnlyWhatASoundNodeCouldShow(t *testing.T) {
	signed := func(s registry.Settlement) []byte {
		s.Peer = strings.Repeat("p", limit.NameBytes)
		s.Sign("test", "bank", identity.NewKey())
		return registry.Change{Settle: &s, Basis: new(registry.Key), Approves: 1 << 60}.Encode()
	}
	runs := func(n int) []byte {
		shortest := []registry.Agreed{{From: "a", To: "b", First: 1, Count: 1}}
		return signed(registry.Settlement{Calls: slices.Repeat(shortest, n)})
	}
	hollow := func(element string, n int) []byte {
		return []byte(`{"settle":{"peer":"\"{\\","calls":[{}` + strings.Repeat(","+element, n) + `]}}`)
	}
	fullest := runs(1 + (limit.PayloadBytes-len(runs(1)))/(len(runs(2))-len(runs(1))))
	attestations := slices.Repeat([][]byte{bytes.Repeat([]byte("],"), limit.AttestationBytes/2)}, mostAttestations-1)
	key := `"` + identity.PublicKey{}.String() + `"`
	order := []byte(`{"order":{"validators":[` + key + strings.Repeat(","+key, limit.Validators-1) + `]}}`)
	deals := signed(registry.Settlement{Committed: make([]registry.Key, registry.MostCommitted)})
	for name, c := range map[string]struct {
		shown [][]byte
		kept  int
	}{
		"the fullest answer":    {append([][]byte{fullest}, attestations...), mostAttestations},
		"the most deals":        {[][]byte{deals}, 1},
		"the most validators":   {[][]byte{order}, 1},
		"two long settlements":  {[][]byte{fullest, fullest}, 1},
		"more than a payload":   {[][]byte{order, runs(registry.MostSettled)}, 1},
		"7 MB of empty runs":    {[][]byte{hollow("{}", 2_400_000)}, 0},
		"short and dense lists": {[][]byte{order, hollow("{}", 10_000), hollow("0", 10_000)}, 1},
	} {
		node := serve(t, parrot{shown: c.shown})
		running, err := Dismissals(t.Context(), node, identity.NewKey(), "port", nil)
		must(t, err)
		starting, err := Ask(t.Context(), node, identity.NewKey(), Question{Ledger: "port"})
		must(t, err)
		for _, got := range [][][]byte{running, starting} {
			if !slices.EqualFunc(got, c.shown[:c.kept], bytes.Equal) {
				t.Errorf("%s: got %d items, want the first %d", name, len(got), c.kept)
			}
		}
	}
}

func TestALentListThatIsTooLongToKeepIsNotDecoded(t *testing.T) {
	list := &sightingv1.KeepRequest{Handovers: slices.Repeat([]*sightingv1.Handover{{}}, mostListBytes)}
	link, err := dial(serve(t, parrot{lent: list}), identity.NewKey())
	must(t, err)
	defer link.Close()
	lent, err := sightingv1connect.NewSightingServiceClient(link.Client).Lend(t.Context(), new(sightingv1.LendRequest))
	if err == nil {
		t.Errorf("it decoded %d handovers", len(lent.GetList().GetHandovers()))
	}
}
