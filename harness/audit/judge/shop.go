package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// checkShops wants no stock to be oversold, each sale to follow exactly the calls that its vote counted
// on, and both copies' stores to hold the true decisions.
func (j *court) checkShops() {
	for name, ledger := range j.Ledgers {
		var stock int64
		executed := map[escrow.Pair]int{}
		untimed := history.Stream{Events: slices.Clone(ledger.Final.Sales.Events)}
		for i, e := range ledger.Final.Sales.Events {
			untimed.Events[i].Time = 0
			if e.Reason == ferryv1.Reason_REASON_REFUSED {
				j.Seen["refused sales"]++
			}
			c := j.at(e.Pair, e.Index)
			if c == nil || !e.Executed() {
				continue
			}
			j.Seen["sales"]++
			if stock += c.locked.Order.Change(); stock < 0 {
				j.broken("workers", "%v oversold the stock of %s by %d", c, name, -stock)
				stock = 0
			}
			if !strings.HasPrefix(e.Result, fmt.Sprint(executed[e.Pair], " ")) {
				j.broken("workers", "%v ran after %d calls of its pair, and its vote counted on %s",
					c, executed[e.Pair], e.Result)
			}
			executed[e.Pair]++
		}
		for _, store := range ledger.Stores {
			j.checkStream(name+"'s sales in a worker's store", store, untimed)
		}
		j.checkShopServes(name, ledger.Live.Sales)
	}
}

// checkShopServes wants a vote to count within maxWait of a stall, while the ledger is heard to work and calls go on
// stalling.
func (j *court) checkShopServes(name string, live history.Stream) {
	heard := map[uint64]time.Duration{}
	for _, b := range live.Blocks {
		heard[b.Height] = b.Heard
	}
	for _, working := range spans(live.Blocks) {
		var since time.Duration
		for _, e := range live.Events {
			switch at := heard[e.Height]; {
			case at < working.from || at > working.to:
			case e.Executed() || e.Reason == ferryv1.Reason_REASON_REFUSED:
				since = 0
			case e.Reason != ferryv1.Reason_REASON_STALLED:
			case since == 0:
				since = at
			case at-since > maxWait:
				j.broken("workers", "no vote of the shop of %s counted from %v to %v", name, since, at)
				since = 0
			}
		}
	}
}
