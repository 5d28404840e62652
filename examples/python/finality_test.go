//go:build unix

package python_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/need"
)

// watched is the worker, with a file for the last index of each ballot. It sends none until the ledger is halted.
const watched = `
import pathlib, runpy, sys, time
sys.path.insert(0, ".")
import ferry

here, ask = pathlib.Path(__file__).parent, ferry.Gateway.ask

def watch(gateway, method, request):
    if method == "Vote":
        (here / f"voted-{request['ballots'][0]['votes'][-1]['index']}").touch()
        while not (here / "halted").exists():
            time.sleep(0.01)
    return ask(gateway, method, request)

ferry.Gateway.ask = watch
runpy.run_path("worker.py", run_name="__main__")
`

func TestTheWorkerVotesOnWhileEarlierVotesWaitForTheirBlock(t *testing.T) {
	const backlog = 600 // That is over two runs.
	t.Parallel()
	n, _, start := harbour(t)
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
	dir := t.TempDir()
	voted := func(index string) bool {
		ballots, _ := filepath.Glob(filepath.Join(dir, "voted-"+index))
		return len(ballots) > 0
	}
	halt := func(halted bool) {
		_, err := n.Control("customs").Halt(n.Ctx, &simv1.HaltRequest{Halted: halted})
		n.Must(err)
	}
	n.Must(os.WriteFile(filepath.Join(dir, "watched.py"), []byte(watched), 0o600))
	start(filepath.Join(dir, "watched.py"), "customs")
	n.Until("the worker has its first ballot", func() bool { return voted("*") })
	halt(true)
	n.Must(os.WriteFile(filepath.Join(dir, "halted"), nil, 0o600))
	n.Until("it has voted on the last call, with no block made", func() bool { return voted(strconv.Itoa(backlog)) })
	halt(false)
	n.Until("every verdict is final", func() bool { return pair().Inbound == backlog })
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
