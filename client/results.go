package client

import (
	"slices"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/document"
)

// distinct returns the IDs of a result's documents, each once.
func distinct(attachments []*Attachment) (once []*Attachment) {
	for _, a := range idsOf(attachments) {
		if !slices.ContainsFunc(once, func(b *Attachment) bool { return strings.EqualFold(a.Id, b.Id) }) {
			once = append(once, a)
		}
	}
	return once
}

// attachTo gives a vote its documents. For a list that no vote may have, a gateway would refuse every pair's votes in
// the request. So such a vote names a document that nobody has, which fails its own call and ends its round (W3).
func attachTo(vote *ferryv1.Vote, attachments []*Attachment) {
	if len(attachments) == 0 || vote.Refuse && !vote.Defer {
		return
	}
	vote.Attachments = distinct(attachments)
	if _, err := document.ParseRefs(vote.Attachments, (*Attachment).GetId); err != nil || vote.Defer || vote.Prepare {
		vote.Refuse, vote.Defer, vote.Prepare = false, false, false
		vote.Attachments = []*Attachment{{Id: document.ID{}.String()}}
	}
}
