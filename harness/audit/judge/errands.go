package judge

import (
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// checkErrands holds the Go client to its word: a call that it reports as failed is never saved.
func (j *court) checkErrands() {
	for _, e := range j.Errands {
		c := j.keys[key{e.Pair.From, e.Key}]
		switch e.Fate {
		case ferryv1.Fate_FATE_SAVED:
			j.Seen["errands saved"]++
			j.checkSaved(&history.Attempt{Exchange: history.Exchange{Gateway: history.GoClient, Height: e.Height},
				Pair: e.Pair, Key: e.Key, Sum: e.Sum, Index: e.Index, Outcome: e.Outcome}, c)
		case ferryv1.Fate_FATE_REFUSED:
			if j.Seen["errands refused"]++; c != nil {
				j.broken("client", "%v is saved, and the client said that it never would be: %+v", c, e)
			} else if !j.mustFail(e) {
				j.broken("client", "the client gave up a call that it could have saved: %+v", e)
			}
		}
	}
	for name, ledger := range j.Ledgers {
		till := ledger.Final.Outcomes
		till.Events = slices.DeleteFunc(slices.Clone(till.Events), func(e history.Event) bool {
			return e.Pair.From != name+"/"+history.Till
		})
		j.checkStream(name+"'s outcomes through the client", ledger.Followed, till)
	}
}

// mustFail reports whether trying again could not have helped.
func (j *court) mustFail(e history.Errand) bool {
	switch e.Cause {
	case ferryv1.Cause_CAUSE_UNSPECIFIED:
		return true
	case ferryv1.Cause_CAUSE_CONTRACT, ferryv1.Cause_CAUSE_WITHDRAWN:
		return e.Act == escrow.Deny
	case ferryv1.Cause_CAUSE_OUT_OF_ORDER:
		return j.keys[key{e.Pair.From, j.attempts[key{e.Pair.From, e.Key}][0].After}] == nil
	case ferryv1.Cause_CAUSE_INVALID:
		// It outwaited the key window, or a clock moved after its key was dated.
		j.Seen["errands whose key was out of date"]++
		return dated(e.Key)
	}
	return false
}
