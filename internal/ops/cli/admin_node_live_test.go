package cli_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// Each caller has a lane, and uses the bare API, which resends nothing.
func TestCallsGoOnWhileADeadValidatorIsReplaced(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("member", "assemble", initMember(o, "port", "--engine", "comet", "--relays", "1"),
		initMember(o, "bank", "--relays", "0"))
	o.Start()
	awaitNodes(o)
	o.Eventually("call port/echo bank/echo", "executed")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	n := &testnet.Net{Operator: o, Network: o.Network(), Ctx: ctx}
	secrets := func() []string {
		files, _ := filepath.Glob(filepath.Join(o.Layout.DecryptionKeys("port.node0"), "*"))
		return files
	}
	o.Stop("port.node3")

	link := n.Link("port", n.Token("port"))
	loading, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	var answered atomic.Int64
	defer callers.Wait()
	defer stop()
	for lane := range uint32(4) {
		callers.Go(func() {
			for index := uint64(1); loading.Err() == nil; index++ {
				call := &ferryv1.Call{From: "echo", To: "bank/echo", Lane: lane + 1, Key: fmt.Sprint(lane, "-", index)}
				got, err := link.Call(ctx, &ferryv1.CallRequest{Call: call, Wait: true})
				if answered.Add(1); err != nil || got.GetIndex() != index || got.GetOutcome() == nil {
					t.Errorf("call %s: %v, %v", call.Key, got, err)
					stop()
				}
			}
		})
	}
	change := func(command string) {
		o.Expect(command, 0)
		before := answered.Load()
		n.Until("calls go on", func() bool { return answered.Load() > before+8 || t.Failed() })
	}
	add := func(node string) string {
		return fmt.Sprintf("admin node add port %s %s --consensus %s", node, spareAddress(o), spareAddress(o))
	}

	change(add("port.node5"))
	// A node that hears of both changes at once never lets the spare fetch a key.
	n.Until("node0 would share its key with the spare", func() bool {
		siblings, _ := os.ReadDir(o.Layout.DecryptionKeys("port.node0") + "-shared-with")
		return len(siblings) == 4
	})
	shared := secrets()
	change("admin node remove port port.node5")
	n.Until("the key that the spare could fetch is gone", func() bool { return !slices.Contains(secrets(), shared[0]) })

	replacement := add("port.node4")
	change(replacement)
	o.Start("port.node4")
	change(replacement + " --replace port.node3")
	change("admin node move port port.node4 " + spareAddress(o) + " --consensus " + spareAddress(o))
	awaitNodes(o)
	o.Stop("port.node2")
	change("admin key-window port 2h")

	for _, name := range []string{"port.node0", "port.node1", "port.gateway0"} {
		log, err := os.ReadFile(n.Process(name).Log)
		if o.Must(err); strings.Contains(string(log), "afresh") {
			t.Errorf("%s was started again", name)
		}
	}
}
