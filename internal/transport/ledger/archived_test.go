package ledger_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
)

// finder is a witness that answers look-ups, unless it hangs on them.
type finder struct {
	*witness
	hangs bool
}

func (f finder) Lookup(ctx context.Context, _ *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	if f.hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	height, _, err := f.say(ctx)
	return &ledgerv1.LookupResponse{Height: height}, err
}

// patientClientOf takes no node for one that hangs, however busy the machine.
func patientClientOf(t *testing.T, nodes []ledger.Node) *ledger.Client {
	client, err := ledger.Dial(ledger.Config{
		Network: "net", Name: "port", Nodes: nodes, Key: identity.NewKey(), Patience: time.Minute, OnDemand: true,
	})
	must(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestALookUpGoesToTheArchiveIfTooFewNodesHoldItsBlock(t *testing.T) {
	holds, down := finder{witness: says(7, "")}, finder{witness: refuses(connect.CodeUnavailable)}
	archived := finder{witness: refuses(connect.CodeOutOfRange)}
	hung := finder{says(7, ""), true}
	slow := finder{witness: &witness{say: func(context.Context) (uint64, string, error) {
		time.Sleep(50 * time.Millisecond)
		return 7, "", nil
	}}}
	for name, c := range map[string]struct {
		nodes    []finder
		answered bool
	}{
		"one holds it beside spares": {[]finder{holds, archived, archived, down, down, down}, false},
		"two hold it beside spares":  {[]finder{holds, holds, archived, down, down}, true},
		"one holds it, and a spare":  {[]finder{holds, archived, archived, down, holds}, false},
		"one holds it and two hang":  {[]finder{holds, archived, hung, hung}, false},
		"enough hold it":             {[]finder{holds, holds, archived, down}, true},
		"enough hold it, one slowly": {[]finder{holds, slow, archived, down}, true},
	} {
		nodes := serve(t, 4, c.nodes...)
		for range orders {
			client := clientOf(t, nodes)
			if c.answered {
				client = patientClientOf(t, nodes)
			}
			_, err := client.Lookup(t.Context(), &ledgerv1.LookupRequest{WithoutArchive: true})
			if (err == nil) != c.answered || err != nil && connect.CodeOf(err) != connect.CodeOutOfRange {
				t.Fatalf("%s, and the look-up gives %v", name, err)
			}
		}
	}
}
