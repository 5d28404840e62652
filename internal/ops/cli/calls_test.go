package cli_test

import (
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestCallsListsBothEnds(t *testing.T) {
	o := testnet.Running(t)
	o.OK("call", "port/echo", "customs/echo", "tea", "--key", "paid\x1b[2J")
	o.Expect("call port/echo customs/nobody tea --key lost", 1, "rolled back")

	o.Succeeds("calls port/echo --since 1h --peer customs", `index 1 executed key "paid\x1b[2J"`,
		`rolled back: unknown service key "lost"`)
	o.Succeeds("calls customs/echo --incoming", "port/echo -> customs/echo index 1 executed")
	var call inspect.EndedCall
	if o.Decode(o.OK("calls", "port/echo", "--verdict", "rolled-back", "--json"), &call); call.Key != "lost" ||
		call.Time.IsZero() {
		t.Errorf("the rolled back call is %+v", call)
	}
	if out := o.OK("calls", "port/echo", "--until", "2001-01-01"); strings.TrimSpace(out) != "" {
		t.Errorf("calls ended before 2001: %s", out)
	}
	o.Expect("calls port/echo --since yesterday", 2, "is not a time")
	o.Expect("calls port/echo --verdict good", 2, "neither executed nor rolled-back")
	o.Expect("calls port/echo --since 1h --until 2h", 2, "before --since")
}

func TestCallsUntilATimeWaitsForTheLedgerToPassItOrFails(t *testing.T) {
	o := testnet.Running(t, "--finality-ms", "1000")
	o.OK("call", "port/echo", "customs/echo", "--key", "tea", "--detach")
	// The call is still open when the listing begins.
	until := time.Now().Add(4 * time.Second).Format(time.RFC3339)
	before := o.OK("calls", "port/echo", "--until", until)
	o.OK("call", "port/echo", "customs/echo", "--key", "tea")
	if after := o.OK("calls", "port/echo", "--since", until); strings.Count(before+after, `key "tea"`) != 1 {
		t.Errorf("before %s ended %q, and from then on %q", until, before, after)
	}
	o.Expect("calls port/echo --until 2999-01-01", 1, `key "tea"`, "the listing is not complete")
}
