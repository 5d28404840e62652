package cli

import (
	"fmt"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
)

// tooOld explains a proof that has failed against the trusted root, but holds from the first validators in its
// ledger's record. It returns nil for any other.
//
// Such a proof is not accepted: nothing leads back from later validators to earlier ones, and a record names its
// first set on the word of the record key alone (R20).
func (a *app) tooOld(known *validators, check checker) error {
	l := a.firstOf(known.network, known.ledger.Name).Ledger(known.ledger.Name)
	if _, err := check(a.verifiers(), known.trusting(l.GenesisRoot())); err != nil {
		return nil //nolint:nilerr // The caller has the failure to report.
	}
	older := fmt.Errorf("NOT proven: it is older than the validators of %s that are trusted here, and holds "+
		"from those that %[1]s names as its first", l.Name)
	if l.Traits().Attached {
		return hint.Next(older, "check it with the network file of a member that joined before that rotation")
	}
	return hint.Next(older, "if an earlier member's network file has the same keys, and you trust them, give --%s %s",
		known.flag, joinKeys(l.Validators))
}

// firstOf returns a network in which a ledger has its first validators, as far as this machine knows them.
func (a *app) firstOf(network *netfile.Network, ledger string) *netfile.Network {
	if record := netfile.Kept(a.layout().File, ledger); record != nil {
		if part, err := netfile.PartOf(record); err == nil && part.Ledger(ledger) != nil {
			return part
		}
	}
	return network
}
