package proof

import (
	"io"
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
)

// Documents returns those that the record names, and its ledger's service. It checks nothing.
func (p *Proof) Documents() (service string, _ document.Refs) {
	record := codec.NewReader(p.Record)
	if p.Format == VerdictFormat {
		verdict := event.ReadVerdict(&record)
		return verdict.Pair.To, slices.Concat(verdict.Attachments, verdict.ResultAttachments)
	}
	outcome := event.ReadOutcome(&record)
	return outcome.Pair.From, append(slices.Concat(outcome.Attachments...), outcome.ResultAttachments...)
}

// Find returns the documents among some proven ones that have this content. The salts need no trust, since a false one
// matches nothing. unsalted counts those of the content's size that cannot be checked.
func (p *Proof) Find(proven document.Refs, content *io.SectionReader) (found document.Refs, unsalted int, _ error) {
	for _, ref := range proven {
		salt := p.Salts[ref.ID.String()]
		if ref.Size != uint64(content.Size()) {
			continue
		} else if len(salt) != len(document.Salt{}) {
			unsalted++
			continue
		}
		id, err := document.Salt(salt).Identify(io.NewSectionReader(content, 0, content.Size()))
		if err != nil {
			return nil, 0, err
		} else if id == ref.ID {
			found = append(found, ref)
		}
	}
	return found, unsalted, nil
}
