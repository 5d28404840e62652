package host

import (
	"bytes"
	"runtime"
	"testing"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestAFollowerThatWaitsKeepsNoBlockInMemory(t *testing.T) {
	const pieces = 3
	outcomesOf := func(version string) []byte { return bytes.Repeat([]byte(version), pieces*followBytes/3+5) }
	for version, want := range map[string]connect.Code{"one": 0, "two": connect.CodeUnavailable} {
		var got []byte
		reads := 0
		rest, err := sendAhead(func(response *ledgerv1.FollowResponse) error {
			got = append(got, response.GetBlock().GetOutcomes()...)
			runtime.GC()
			return nil
		}, sections{ledgerv1.Section_SECTION_OUTCOMES: true}, &ledgerv1.Block{Outcomes: outcomesOf("one")},
			func() (*ledgerv1.Block, error) {
				reads++
				return &ledgerv1.Block{Outcomes: outcomesOf(version)}, nil
			})
		switch {
		case want != 0:
			if connect.CodeOf(err) != want {
				t.Errorf("pieces of two copies gave %v", err)
			}
		case err != nil || !bytes.Equal(append(got, rest.GetOutcomes()...), outcomesOf("one")):
			t.Errorf("the pieces are not the block: %v", err)
		case reads < pieces-1:
			t.Errorf("the block outlasted the wait for a piece, and was read again only %d times", reads)
		}
	}
}
