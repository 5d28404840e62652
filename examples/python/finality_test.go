//go:build unix

package python_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/need"
)

func TestTheWorkerVotesOnWhileEarlierVotesWaitForTheirBlock(t *testing.T) {
	const backlog, finality = 600, 8 * time.Second // That is over two runs.
	t.Parallel()
	n, _, start := harbour(t, func(customs *netfile.LedgerPlan) { customs.FinalityMS = int(finality.Milliseconds()) })
	sender, customs := n.Client("port").NewSender(), n.Client("customs")
	for range backlog {
		_, err := sender.Send(n.Ctx, client.Call{From: "echo", To: "customs/clearance"})
		n.Must(err)
	}
	pair := func() *ferryv1.PairStatus {
		pairs, err := customs.Pairs(n.Ctx, &ferryv1.Pair{From: "port/echo", To: "customs/clearance"})
		n.Must(err)
		return pairs[0]
	}
	n.Until("the calls have arrived", func() bool { return pair().Received == backlog })
	start("worker.py", "customs")
	n.Until("a verdict is final", func() bool { return pair().Inbound > 0 })
	first := time.Now()
	n.Until("all are", func() bool { return pair().Inbound == backlog })
	if took := time.Since(first); took > finality {
		t.Errorf("the last verdict came %v after the first", took)
	}
}

// impatient prints how long each try of a request waits, when none is answered.
const impatient = `
import http.client, sys, time, ferry

class Silent:
    def __init__(self, address, context, timeout):
        print(timeout)
        if timeout > 300:
            sys.exit()
    def request(self, *_): pass
    def close(self): pass
    def getresponse(self): raise TimeoutError

tries = iter(range(8))
http.client.HTTPSConnection, time.sleep = Silent, lambda _: next(tries)
gateway = object.__new__(ferry.Gateway)
gateway.address = gateway.trust = gateway.headers = None
gateway.ask("Call", {})
`

func TestARequestThatTimesOutIsGivenTwiceAsLong(t *testing.T) {
	need.Tool(t, exec.Command(python, "-c", "import psycopg").Run() == nil, "install Debian's python3-psycopg")
	output, err := exec.CommandContext(t.Context(), python, "-B", "-c", impatient).Output()
	if waits := strings.Join(strings.Fields(string(output)), " "); err != nil || waits != "40 80 160 320" {
		t.Errorf("it waits for %s seconds: %v", waits, err)
	}
}
