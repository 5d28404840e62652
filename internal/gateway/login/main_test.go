package login_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// TestMain gives the tests and their processes a file of authorities, to which each issuer adds its own.
func TestMain(m *testing.M) {
	if !strings.HasPrefix(os.Getenv("SSL_CERT_FILE"), "/proc/") {
		file, err := os.CreateTemp("", "")
		if err != nil {
			panic(err)
		}
		defer file.Close()
		// It has no name, so nothing is left of it.
		_, _ = os.Remove(file.Name()), os.Setenv("SSL_CERT_FILE", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd()))
	}
	testnet.Main(m, nil)
}

// start runs the ledgers port and bank. Each has two gateways, which have the flags, and the worker service clerk.
func start(t *testing.T, flags ...string) *testnet.Net {
	var plans []netfile.LedgerPlan
	for _, name := range []string{"port", "bank"} {
		plans = append(plans, testnet.Ledger(name, [2]string{"clerk", "worker"}))
		plans[len(plans)-1].GatewayCount = 2
	}
	return testnet.StartWith(t, func(p netfile.Process) []string {
		if p.Role == netfile.RoleGateway {
			return flags
		}
		return nil
	}, plans...)
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	if !filepath.IsAbs(path) {
		path = filepath.Join(t.TempDir(), path)
	}
	if err := errors.Join(os.WriteFile(path+".new", []byte(text), 0o600), os.Rename(path+".new", path)); err != nil {
		t.Error(err)
	}
	return path
}

func open(n *testnet.Net, ledger string, cfg client.Config) *client.Client {
	if cfg.Gateways == nil {
		cfg.Gateways = n.Gateways(ledger)
	}
	c, err := client.New(cfg)
	n.Must(err)
	n.Cleanup(c.Close)
	return c
}

func info(n *testnet.Net, token string) error {
	_, err := n.Link("port", token).Info(n.Ctx, &ferryv1.InfoRequest{})
	return err
}

func wantFailure(t *testing.T, err error, cause ferryv1.Cause, retry ferryv1.Retry, text string) {
	t.Helper()
	var failure *ferryv1.Failure
	if rpcErr, ok := errors.AsType[*connect.Error](err); ok && len(rpcErr.Details()) == 1 {
		message, _ := connectproto.UnmarshalErrorDetail(rpcErr.Details()[0])
		failure, _ = message.(*ferryv1.Failure)
	}
	if failure.GetCause() != cause || failure.GetRetry() != retry || !strings.Contains(failure.GetMessage(), text) {
		t.Errorf("got %v (%v), want %v, %v and %q", err, failure, cause, retry, text)
	}
}

func wantBadToken(t *testing.T, err error, text string) {
	t.Helper()
	wantFailure(t, err, ferryv1.Cause_CAUSE_BAD_TOKEN, ferryv1.Retry_RETRY_NEVER, text)
}

// callUntil makes calls on four lanes until done, and requires that each is executed once, in its turn.
func callUntil(n *testnet.Net, c *client.Client, to string, done func() bool) {
	var lanes sync.WaitGroup
	for lane := range uint8(4) {
		lanes.Go(func() {
			for index := uint64(1); index == 1 || !done(); index++ {
				payload := fmt.Sprint(lane, "-", index)
				status, err := c.Call(n.Ctx, client.Call{From: "echo", To: to, Lane: lane, Payload: []byte(payload)})
				if err != nil || status.Index != index || status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
					n.Errorf("call %s: %v, %v", payload, status, err)
					return
				}
			}
		})
	}
	lanes.Wait()
}
