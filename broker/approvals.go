package broker

import (
	"crypto/sha256"
	"slices"
	"strings"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A change takes effect once enough of the present admins have signed it (G1). See journal/approvals.md.

// proposal is a change that waits. The change itself, and its signatures, are in the log's entry of that number.
type proposal struct {
	number   uint64
	lapsesMs int64
	proposer registry.Key
	change   route.Hash
}

// proposals leaves out those that have lapsed.
func (b *Block) proposals() (waiting []proposal) {
	r := codec.NewReader(b.store.Get(proposalsKey))
	for r.Len() > 0 {
		if p := (proposal{r.Uint(), r.Int(), registry.Key(r.Hash()), r.Hash()}); b.clockMs < p.lapsesMs {
			waiting = append(waiting, p)
		}
	}
	mustDecode("proposals", r.Err())
	return waiting
}

func (b *Block) saveProposals(waiting []proposal) {
	var out []byte
	for _, p := range waiting {
		out = slices.Concat(codec.AppendUints(out, p.number, uint64(p.lapsesMs)), p.proposer[:], p.change[:])
	}
	if out == nil {
		b.store.Delete(proposalsKey)
	} else {
		b.store.Set(proposalsKey, out)
	}
}

// sign adds an admin's signature to a change, and makes the change if that is enough. The change may name the proposal
// that it approves. Otherwise it approves one with the same bytes, or is a new one. The draft of the ledger's own
// record waits, however many have signed it, until an admin brings it with the record's signature.
func (b *Block) sign(signer registry.NamedKey, change registry.Change, field string) event.Result {
	named, consent := change.Approves, change.Consent
	change.Approves, change.Consent = 0, nil
	entry, waiting := registry.LogEntry{Change: change.Encode()}, b.proposals()
	at, ledger := findProposal(waiting, change), b.broker.config.Ledger
	if draft, own := change.Draft(ledger); at < 0 && own && change.SetMember.Verify() == nil {
		if b.settings.isGuarded() {
			draft.SetMember = draft.SetMember.Draft()
		}
		at = findProposal(waiting, draft)
	}
	if named != 0 && (at < 0 || waiting[at].number != named) {
		return refuse(event.NotFound, "no such change waits as number %d", named)
	}
	if statement := b.settings.Statement(ledger, change); statement == nil {
		consent = nil
	} else if !consent.Covers(statement) || consent.Key != signer.Key {
		return refuse(event.Conflict, "the change lacks its signer's consent, or the admins or the record have changed")
	}
	if at >= 0 {
		entry = b.logEntry(waiting[at].number)
	}
	if !entry.SignedBy(signer.Key) {
		entry.Signatures = slices.DeleteFunc(entry.Signatures,
			func(old registry.Signature) bool { return old.Key == signer.Key })
		entry.Signatures = append(entry.Signatures, b.signatures(signer)...)
	}
	own := slices.IndexFunc(entry.Signatures, func(s registry.Signature) bool { return s.Key == signer.Key })
	if entry.Signatures[own].Consent = consent; !b.settings.IsApproved(ledger, change, &entry) ||
		change.IsDraft(ledger) {
		return b.await(&entry, waiting, signer.Key)
	}
	entry.Change = change.Encode()
	if change.Handover = b.settings.Handover(ledger, change); change.Handover != nil {
		change.Handover.Handover, _ = b.settings.Consents(ledger, change, &entry)
	}
	b.voidFormer(&entry)
	result := b.makeChange(change, field)
	switch {
	case at >= 0 && result.Code.Refusal():
		b.conclude(&entry, registry.Refused)
	case at >= 0:
		b.conclude(&entry, registry.Made)
	case !result.Code.Refusal():
		entry.Standing = registry.Made
		b.writeLog(&entry)
	}
	if !result.Code.Refusal() {
		b.overtake(change)
	}
	return result
}

func findProposal(waiting []proposal, change registry.Change) int {
	digest := sha256.Sum256(change.Encode())
	return slices.IndexFunc(waiting, func(p proposal) bool { return p.change == digest })
}

// overtake follows a change that was made. It lapses those that wait with the same subject, with consents to what
// they would no longer do, or that name former admins.
// It voids for good the signatures of a key that is no admin's any more.
func (b *Block) overtake(made registry.Change) {
	ledger := b.broker.config.Ledger
	subject := made.Subject(ledger)
	for _, p := range b.proposals() {
		entry := b.logEntry(p.number)
		change, _, err := registry.DecodeChange(entry.Change)
		mustDecode("waiting change", err)
		signers := len(entry.Signers())
		switch b.voidFormer(&entry); {
		case change.Subject(ledger) == subject, lacksConsent(&entry, b.settings.Statement(ledger, change)),
			b.settings.NamesFormerAdmins(ledger, change):
			b.conclude(&entry, registry.Lapsed)
		case len(entry.Signers()) < signers:
			b.writeLog(&entry)
		}
	}
}

func lacksConsent(entry *registry.LogEntry, statement []byte) bool {
	return statement != nil && slices.ContainsFunc(entry.Signatures, func(s registry.Signature) bool {
		return !s.Void && !s.Consent.Covers(statement)
	})
}

// await records a change that lacks approvals.
func (b *Block) await(entry *registry.LogEntry, waiting []proposal, signer registry.Key) event.Result {
	isNew := entry.Number == 0
	if isNew {
		others := slices.DeleteFunc(slices.Clone(waiting), func(p proposal) bool { return p.proposer == signer })
		if len(waiting)-len(others) >= registry.MostProposals {
			return refuse(event.Rejected, "%d changes of this key wait already", registry.MostProposals)
		}
		entry.Standing, entry.LapsesMs = registry.Waiting, b.clockMs+registry.ProposalLife.Milliseconds()
	}
	b.writeLog(entry)
	if isNew {
		b.saveProposals(append(waiting, proposal{entry.Number, entry.LapsesMs, signer, sha256.Sum256(entry.Change)}))
	}
	b.voidFormer(entry)
	result := refuse(event.Proposed, "change %d needs %d admins' keys, and is signed by %s", entry.Number,
		b.settings.Need(), strings.Join(entry.Signers(), ", "))
	result.Index = entry.Number
	return result
}

func (b *Block) conclude(entry *registry.LogEntry, standing registry.Standing) {
	entry.Standing, entry.LapsesMs = standing, 0
	b.writeLog(entry)
	b.saveProposals(slices.DeleteFunc(b.proposals(), func(p proposal) bool { return p.number == entry.Number }))
}

// unsign takes an admin's own signature back. A change that is left with none is over.
func (b *Block) unsign(signer registry.Key, number uint64) event.Result {
	if !slices.ContainsFunc(b.proposals(), func(p proposal) bool { return p.number == number }) {
		return refuse(event.NotFound, "no change waits as number %d", number)
	}
	entry := b.logEntry(number)
	if !entry.SignedBy(signer) {
		return refuse(event.Rejected, "change %d does not have this key's signature", number)
	}
	for i, signature := range entry.Signatures {
		if signature.Key == signer {
			entry.Signatures[i].Void, entry.Signatures[i].Consent = true, nil
		}
	}
	if len(entry.Signers()) == 0 {
		b.conclude(&entry, registry.Withdrawn)
	} else {
		b.writeLog(&entry)
	}
	return event.Result{Code: event.Done}
}
