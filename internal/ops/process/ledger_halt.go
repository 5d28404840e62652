package process

import (
	"fmt"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
)

// haltedAfter is longer than a few lost rounds take, so that /readyz does not follow every hitch.
const haltedAfter = 10 * time.Second

// haltsOf returns what tells a node's /readyz whether an overdue block amounts to a halt. The host knows nothing of a
// ledger's finality, nor of an attached ledger's pace.
func haltsOf(l *netfile.Ledger, tell func(sentence string)) func(late time.Duration) {
	return func(late time.Duration) {
		if late < haltedAfter+2*(l.Interval()+l.Jitter())+l.Finality() {
			tell("")
			return
		}
		tell(fmt.Sprintf("work waits, and the next block is %v overdue: run `ferry doctor`", late.Round(time.Second)))
	}
}
