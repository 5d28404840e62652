package inspect

import (
	"fmt"
	"time"
)

// aheadBy is more than clocks that are kept in step differ, and a tenth of a call's usual timeout.
const aheadBy = time.Minute

// ahead finds a ledger whose block time is ahead of this machine's clock (R24).
func (v *visit) ahead(l *Ledger) {
	if lead := l.Time.Sub(v.snapshot.Taken); lead > aheadBy {
		v.add(ledgerFinding(LedgerAhead, l,
			fmt.Sprintf("its block time is %v ahead of this machine's clock, and never falls", lead.Round(time.Second)),
			"put right whichever clocks are wrong; calls then work, and block time slows until it is right"))
	}
}
