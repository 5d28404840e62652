package registry

import "cmp"

// Subject names what a change to a ledger is about. A waiting change was derived from its subject as that then stood,
// so it must not outlast another admins' change to it (G1). Nothing that an outsider does has a subject.
// See journal/late-approvals.md.
func (c Change) Subject(ledger string) string {
	switch {
	case c.SetPeer != nil:
		return "peer " + c.SetPeer.Name
	case c.Trust != nil:
		return "peer " + c.Trust.Peer
	case c.SetService != nil:
		return "service " + c.SetService.Name
	case c.SetRelay != nil || c.RemoveRelay != "":
		return "relay " + cmp.Or(c.SetRelay, &Node{Name: c.RemoveRelay}).Name
	case c.SetGateway != nil || c.RemoveGateway != "":
		return "gateway " + cmp.Or(c.SetGateway, &Node{Name: c.RemoveGateway}).Name
	case c.SetToken != nil || c.RemoveToken != "":
		return "token " + cmp.Or(c.SetToken, &Token{Name: c.RemoveToken}).Name
	case c.SetKey != nil || c.RemoveKey != "":
		return KeySubject(cmp.Or(c.SetKey, &NamedKey{Name: c.RemoveKey}).Name)
	case c.SetAdmin != nil:
		return KeySubject(FirstAdmin)
	case c.SetMember != nil:
		return "member " + c.SetMember.Name
	case c.DropRecord != "":
		return "member " + c.DropRecord
	case c.Rotate != nil:
		return "member " + ledger // Its nodes and its validators are each checked against the other.
	case c.SetApprovals != 0:
		return "the number of approvals"
	case c.SetEndorsers != nil:
		return "the endorsers"
	case c.SetKeyWindowS != 0:
		return "the key window"
	case c.SetDocumentQuota != nil:
		return "the document quota of " + c.SetDocumentQuota.Peer
	case c.SetDocumentPeriod != nil:
		return "the documents of " + c.SetDocumentPeriod.Service
	case c.RetireKey:
		return "the encryption key"
	case c.Upgrade != nil:
		return "the upgrade"
	case c.SetPace != nil:
		return "the pace"
	case c.Module != nil:
		return c.Module.subject()
	case c.Thaw != nil:
		return "the freeze of " + c.Thaw.Peer
	case c.Reseal != "" || c.Waive != nil || c.Settle != nil || c.VoidOrder != nil || c.Unsign != 0 ||
		c.ModulePart != nil:
		return string(c.Encode()) // It overwrites nothing, so only the very same change takes its place.
	}
	return ""
}

// KeySubject is the Subject of the changes to a named key.
func KeySubject(name string) string { return "key " + name }
