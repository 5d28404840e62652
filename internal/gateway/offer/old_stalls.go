package offer

import (
	"time"

	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Before rules 8 the ledger counts no tries. It times each call of which it hears, so a stream must also give back the
// calls that have left its worker's hands. Nothing here acts under later rules. See journal/renewals.md.

func (srv *Server) timesCalls() bool { return srv.gateway.Rules() >= registry.GuardedRules }

// replacing gives back the calls of a lone copy's last stream.
func (s *stream) replacing() []txn.Op {
	if s.replaces == 0 || s.replaced || s.crew != nil || s.timesCalls() {
		return nil
	}
	s.replaced = true
	return []txn.Op{s.crewOp(txn.Leave, s.replaces)}
}

// withdrawal gives back the calls that were handed over to a shift whose bid has failed.
func (s *stream) withdrawal(name uint32) []txn.Op {
	for _, o := range s.pairs {
		if h := o.current; h != nil && txn.NameOf(h.told[0]) == name && s.speaks() && !s.timesCalls() {
			return []txn.Op{s.crewOp(txn.Leave, name)}
		}
	}
	return nil
}

// givingBack is for a lone copy whose stream ends. These limits might end before the next copy has come.
func (s *stream) givingBack() (ops []txn.Op) {
	for _, h := range s.desk.inHand() {
		if h.told == s.news(h) && s.counts(h) && s.desk.held(h, time.Now()) >= s.stallLimit/2 && !s.timesCalls() {
			ops = append(ops, s.renewal(h.pair, h.open[0]))
		}
	}
	return ops
}
