package cli_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// R7 and R11. A limit on the size of files fails a write part of the way through, as a full disk does,
// and needs no privilege.
func TestFullDiskStopsALedgerWithNothingLost(t *testing.T) {
	for _, name := range []string{"port.node0", "customs.node0"} {
		t.Run(name, func(t *testing.T) {
			o := testnet.Running(t)
			token, err := identity.LoadToken(o.Layout.Token("port", netfile.AppToken))
			o.Must(err)
			app, err := client.Open(o.Layout.File, "port", token)
			o.Must(err)
			defer app.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			node := o.Group.Process(name)
			o.Must(unix.Prlimit(node.Pid(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 256 << 10, Max: 256 << 10}, nil))

			// The store compresses what it can, so only noise fills the disk.
			payload := make([]byte, 40<<10)
			_, _ = rand.Read(payload)

			const calls = 12
			called := make(chan error, 1)
			go func() {
				for i := uint64(1); i <= calls; i++ {
					status, err := app.Call(ctx,
						client.Call{From: "echo", To: "customs/echo", Key: fmt.Sprint("k", i), Payload: payload})
					if err != nil || status.Index != i || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
						called <- fmt.Errorf("call %d has index %d and %v: %w", i, status.GetIndex(),
							status.GetVerdict(), err)
						return
					}
				}
				called <- nil
			}()
			select {
			case <-node.Done():
			case err := <-called:
				t.Fatalf("the calls ended before the disk filled: %v", err)
			}
			if node.State().ExitCode() != 1 {
				t.Fatal(node.Failure())
			}
			logs(o, name, "will resume from its last finalized block")
			logs(o, name, "next: make room on that disk")

			o.Start()
			o.Must(<-called)
			o.Expect("status port/echo customs/echo", 0, "outbound 12", "callback 12", "inbound 12")
			o.Expect("trace k1", 0, "index 1", "verdict executed")
			diagnoses(o, "")
		})
	}
}
