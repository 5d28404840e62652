package broker_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
)

// A node holds the segments of about twenty blocks, so its memory follows their size.
func TestABacklogLeavesInBlocksOfAtMostTwiceTheSizeThatSavedIt(t *testing.T) {
	const blockBytes, callBytes, callsPerBlock = 1 << 20, 8 << 10, 24
	shut := brokertest.Terms()
	shut.IntakeMessages = 1
	f := newFixture(t, shut)
	f.a.Env.Bytes = blockBytes
	for range 20 {
		f.a.Do(f.calls(0, many(strings.Repeat("x", callBytes), callsPerBlock)...)...)
	}
	peer := *f.a.View().Registry().Peer("b")
	peer.Send = brokertest.Terms()
	f.admin(f.a, registry.Change{SetPeer: &peer})
	sealed := 0
	for _, segment := range f.a.Step().Segments {
		sealed += len(segment.Body)
	}
	if sealed == 0 {
		t.Fatal("the backlog does not leave")
	}
	var wrong error
	if saved := callsPerBlock * callBytes; sealed > 2*saved {
		wrong = fmt.Errorf("blocks that saved %d KiB each are followed by one that seals %d KiB", saved>>10, sealed>>10)
	}
	openbug.Shows(t, "A hub needs several times its usual memory when many peers return at once", wrong)
}
