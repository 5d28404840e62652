package ledger_test

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// finder is a witness that answers look-ups.
type finder struct{ *witness }

func (f finder) Lookup(ctx context.Context, _ *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	height, _, err := f.say(ctx)
	return &ledgerv1.LookupResponse{Height: height}, err
}

func TestALookUpGoesToTheArchiveIfTooFewNodesHoldItsBlock(t *testing.T) {
	holds, down := finder{says(7, "")}, finder{refuses(connect.CodeUnavailable)}
	archived := finder{refuses(connect.CodeOutOfRange)}
	for name, c := range map[string]struct {
		nodes    []finder
		answered bool
	}{
		"one holds it beside spares": {[]finder{holds, archived, archived, down, down, down}, false},
		"two hold it beside spares":  {[]finder{holds, holds, archived, down, down}, false},
		"enough hold it":             {[]finder{holds, holds, archived, down}, true},
	} {
		nodes := serve(t, 4, c.nodes...)
		for range orders {
			_, err := clientOf(t, nodes).Lookup(t.Context(), &ledgerv1.LookupRequest{WithoutArchive: true})
			if (err == nil) != c.answered || err != nil && connect.CodeOf(err) != connect.CodeOutOfRange {
				t.Fatalf("%s, and the look-up gives %v", name, err)
			}
		}
	}
}
