package gateway_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
)

func errorOf[T any](_ T, err error) error { return err }

func wantUnavailable(t *testing.T, err error) {
	t.Helper()
	wantFailure(t, err, connect.CodeUnavailable, ferryv1.Cause_CAUSE_UNAVAILABLE, ferryv1.Retry_RETRY_SAME_KEY)
}

// The admin may have made the token, widened it or added the service in a block that the gateway has not seen.
func TestACutOffGatewayRefusesNothingForGoodByItsRegistry(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	setToken(n, "narrow", "desk")
	narrow, stranger := n.Link("port", "narrow"), n.Link("port", "new")
	n.Process("port.node0").Kill()
	errs := make([]error, 4)
	var asking sync.WaitGroup
	asking.Go(func() { errs[0] = errorOf(stranger.Info(n.Ctx, &ferryv1.InfoRequest{})) })
	asking.Go(func() { errs[1] = errorOf(narrow.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")})) })
	asking.Go(func() { errs[2] = errorOf(narrow.Lookup(n.Ctx, &ferryv1.LookupRequest{Service: "echo", Key: "k"})) })
	asking.Go(func() { errs[3] = errorOf(port.Query(n.Ctx, &ferryv1.QueryRequest{Service: "new"})) })
	asking.Wait()
	for _, err := range errs {
		wantUnavailable(t, err)
	}
}

// The node is paused as the gateway wakes, so the gateway stays for a while where it is otherwise for a moment.
func TestAGatewayThatWakesTrustsNeitherItsTokensNorItsClockUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	setToken(n, "leaked", "echo")
	leaked := n.Link("port", "leaked")
	n.Pause(n.Process("port.gateway0"))
	paused := time.Now()
	n.Admin("port", registry.Change{RemoveToken: "leaked"})
	n.Until("the pause has lasted", func() bool { return time.Since(paused) > 4*time.Second })
	n.Pause(n.Process("port.node0"))
	n.Must(n.Process("port.gateway0").Signal(syscall.SIGCONT))

	var errInfo error
	var asking sync.WaitGroup
	asking.Go(func() { errInfo = errorOf(n.Link("port", n.Token("port")).Info(n.Ctx, &ferryv1.InfoRequest{})) })
	_, err := leaked.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")})
	asking.Wait()
	n.Must(n.Process("port.node0").Signal(syscall.SIGCONT))
	wantUnavailable(t, errInfo)
	wantUnavailable(t, err)
	status, err := n.Client("port").Withdraw(n.Ctx, "echo", "k")
	if status.GetStage() != ferryv1.Stage_STAGE_WITHDRAWN {
		t.Errorf("the revoked token's call is %v: %v", status, err)
	}
}

// The gateway is paused while a call waits for it to catch up. Its ledger answers as soon as it wakes.
func TestAPauseOfTheGatewayRefusesNoCallOnAnOpenStream(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(plan *netfile.LedgerPlan) { plan.EmptyBlocks = new(false) })
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	defer stream.Close()
	n.Must(errorOf(stream.Receive()))
	lasts := func(span time.Duration) {
		began := time.Now()
		n.Until("the fault has lasted", func() bool { return time.Since(began) > span })
	}
	lasts(limit.GatewayLag + time.Second)
	n.Pause(n.Process("port.node0"))
	n.Must(stream.Send(&ferryv1.CallStreamRequest{Calls: echoes("k", 1)}))
	lasts(200 * time.Millisecond)
	n.Pause(n.Process("port.gateway0"))
	lasts(limit.GatewayLag)
	n.Must(n.Process("port.gateway0").Signal(syscall.SIGCONT))
	n.Must(n.Process("port.node0").Signal(syscall.SIGCONT))
	for {
		response, err := stream.Receive()
		if n.Must(err); len(response.Answers) > 0 {
			if answer := response.Answers[0]; answer.Fate != ferryv1.Fate_FATE_SAVED {
				t.Errorf("the call got %v", answer)
			}
			return
		}
	}
}
