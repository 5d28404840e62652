package netfile

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"
)

// A child holds a copy of each socket until it has begun its program, so closing one then sends nothing.
func TestAClaimHoldsWhileTheProcessStartsOthers(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	for range 8 {
		starting.Go(func() {
			for ctx.Err() == nil {
				_ = exec.CommandContext(ctx, "true").Run()
			}
		})
	}
	var claimed []int
	first := firstPort + rand.IntN(lastPort-firstPort-200)
	for port := first; port < first+200; port++ {
		if claim(port) {
			claimed = append(claimed, port)
		}
	}
	stop()
	starting.Wait()
	for _, port := range claimed {
		if claim(port) {
			t.Errorf("port %d was claimed twice", port)
		}
	}
}
