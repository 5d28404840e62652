package broker_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestR24AClockThatIsPutRightInStepsPushesNoLedgerAhead(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	right := f.b.Env.Time
	for behind := time.Minute; behind >= 0; behind -= 4 * time.Second {
		f.b.Env.Clock = right.Add(-behind)
		f.b.Step()
		right = right.Add(f.b.Env.Interval)
	}
	var wrong error
	if lead := f.b.Env.Time.Sub(right); lead > 0 {
		wrong = fmt.Errorf("the ledger is %v ahead", lead)
	}
	openbug.Shows(t, "A clock that was behind and is put right gradually leaves its ledger ahead", wrong)
}
