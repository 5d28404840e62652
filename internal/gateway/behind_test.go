package gateway_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func readiness(n *testnet.Net) string {
	url := "http://" + n.Process("port.gateway0").Telemetry() + "/readyz"
	req, err := http.NewRequestWithContext(n.Ctx, http.MethodGet, url, nil)
	n.Must(err)
	res, err := http.DefaultClient.Do(req)
	n.Must(err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	n.Must(err)
	return string(body)
}

// hangDisk puts a pipe in the place of the file in which port's gateway notes blocks, and returns once it waits there.
func hangDisk(n *testnet.Net) (heal func()) {
	file, bank := n.Layout.SeenFile("port.gateway0"), n.Link("bank", n.Token("bank"))
	n.Must(syscall.Mkfifo(file+".pipe", 0o600))
	var writer *os.File
	n.Until("the gateway reads the pipe", func() bool {
		_ = os.Remove(file)
		_ = os.Link(file+".pipe", file) // The gateway may have made the file again.
		call := &ferryv1.Call{From: "echo", To: "port/echo", Key: rand.Text()}
		_, _ = bank.Call(n.Ctx, &ferryv1.CallRequest{Call: call})
		writer, _ = os.OpenFile(file+".pipe", os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return writer != nil
	})
	n.Cleanup(func() { _ = writer.Close() })
	return func() {
		n.Must(os.Remove(file))
		n.Must(writer.Close())
	}
}

// A16: its ledger answers all the while, so the gateway is not cut off.
func TestAGatewayWhoseDiskHangsTurnsItsAppsAwayUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	stream, err := port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{Live: true})
	n.Must(err)
	n.Must(errorOf(stream.Receive()))
	heal := hangDisk(n)
	wantUnavailable(t, drain(stream.Receive))
	n.Until("/readyz names the disk", func() bool { return strings.Contains(readiness(n), "waits for its own disk") })
	_, err = port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")})
	wantUnavailable(t, err)

	heal()
	n.Until("it serves again", func() bool {
		return readiness(n) == "ready\n" && errorOf(port.Call(n.Ctx, &ferryv1.CallRequest{Call: echo("k")})) == nil
	})
}

func TestAGatewayWhoseDiskHangsEndsOnSIGTERM(t *testing.T) {
	t.Parallel()
	n, _ := start(t)
	hangDisk(n)
	n.Must(n.Process("port.gateway0").Signal(syscall.SIGTERM))
	wantEnded(n, t, "port.gateway0", "stopped without waiting")
}

func TestAGatewayWhoseDiskHangsLetsGoOfTheCallsThatItHasAccepted(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	stream, err := port.CallStream(n.Ctx)
	n.Must(err)
	defer stream.Close()
	n.Must(errorOf(stream.Receive()))
	hangDisk(n)
	_ = stream.Send(&ferryv1.CallStreamRequest{Calls: echoes("k", 1)}) // Receive has the error.
	if err := drain(stream.Receive); !strings.Contains(err.Error(), "waits for its own disk") {
		t.Errorf("the stream ended with %v", err)
	}
}

// The gateway takes longer than this to find by its lag alone that it is behind.
func TestAGatewayWithASlowDiskStandsAsideAtOnceIfThereIsAnother(t *testing.T) {
	t.Parallel()
	n, _ := start(t, func(l *netfile.LedgerPlan) { l.GatewayCount = 2 })
	heal := hangDisk(n)
	hung := time.Now()
	n.Until("/readyz names the disk", func() bool { return strings.Contains(readiness(n), "waits for its own disk") })
	if took := time.Since(hung); took > 6*time.Second {
		t.Errorf("it kept its apps for %v", took)
	}
	heal()
	n.Until("it serves again", func() bool { return readiness(n) == "ready\n" })
}
