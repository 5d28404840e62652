package sim

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestR24AClockThatIsPutRightInStepsPushesNoSimulatedLedgerAhead(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		f := newFixture(t)
		f.Genesis.Versions.Rules = broker.NewestRules
		c, right := f.mustOpen(), time.Now()
		c.cut(right)
		finalize(t, c)
		for c.skew = -time.Minute; c.skew <= 0; c.skew += step {
			right = right.Add(f.Schedule.Interval)
			c.cut(right)
			dated := time.UnixMilli(finalize(t, c).GetTimeUnixMs())
			if lead := dated.Sub(right); lead > 0 || c.skew == 0 && lead < -time.Millisecond {
				t.Fatalf("with steps of %v and %v to go, the ledger is %v ahead", step, -c.skew, lead)
			}
		}
		must(t, c.close())
	}
}

func TestR24NeitherALeapNorAWrongStartForgetsAKey(t *testing.T) {
	f := newFixture(t)
	f.Genesis.Versions.Rules = broker.NewestRules
	c, withdrawal := f.mustOpen(), txn.Op{Kind: txn.Withdraw, Service: broker.Echo, Key: txn.NewDatedKey(time.Now())}
	expectKept := func(after string) {
		for range 2 { // A block forgets at its end.
			f.offer(c, f.gateway, withdrawal)
			for batch, err := range event.Results(advance(t, c).GetResults()) {
				must(t, err)
				if code := batch.Results[0].Code; code != event.Done {
					t.Fatalf("after %s the key gets %d", after, code)
				}
			}
		}
	}
	expectKept("its withdrawal")
	c.skew = 48 * time.Hour
	expectKept("a leap")
	must(t, c.close())

	config := f.Config
	config.Metrics = prometheus.NewRegistry()
	c = newChain(config)
	c.skew = 96 * time.Hour
	must(t, c.open())
	must(t, c.start())
	expectKept("a wrong start")
	must(t, c.close())
}
