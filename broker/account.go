package broker

import (
	"hash/crc32"

	"tidewater.example/ferry/internal/wire/codec"
)

// Account sums up the Effects of all contracts but the built-in ones, so that validators can compare them before they
// decide the block. See journal/comparing-results.md.
type Account struct {
	// Traced is the engine's to set. It asks for Runs, which slows the block.
	Traced bool
	// Ran says that such a contract has.
	Ran  bool
	Sum  uint32
	Runs []SummedRun
}

// SummedRun is a run, with a checksum of what it alone did.
type SummedRun struct {
	Suspect
	Sum uint32
	// KeysBefore counts the calls that earlier runs of the block have made, which its own calls' keys go on from.
	KeysBefore uint64
}

func (s *service) isBuiltIn() bool { return s.Contract == Echo || s.Contract == Worker }

// traces reports whether a service's runs are summed apart.
func (b *Block) traces(service string) bool {
	return b.env.Account != nil && b.env.Account.Traced && !b.service(service).isBuiltIn()
}

// beginTrace has the effects that follow count for the run that is about to start.
func (h *handlerContext) beginTrace() {
	if b := h.block; b.traces(h.service) {
		b.sumEffects(nil)
		run := SummedRun{Suspect: h.named().Suspect(), KeysBefore: b.brokerKeys}
		b.env.Account.Runs = append(b.env.Account.Runs, run)
	}
}

func (b *Block) trace(service string, gathered, last []byte) {
	if b.traces(service) {
		sum := &b.env.Account.Runs[len(b.env.Account.Runs)-1].Sum
		*sum = crc32.Update(crc32.Update(*sum, castagnoli, gathered), castagnoli, last)
	}
}

func (b *Block) closeAccount() {
	account := b.env.Account
	if account == nil {
		return
	}
	for name, sum := range b.env.Effects {
		if !b.service(name).isBuiltIn() {
			named := codec.AppendUints([]byte(name), uint64(sum))
			account.Ran, account.Sum = true, account.Sum+crc32.Checksum(named, castagnoli)
		}
	}
}
