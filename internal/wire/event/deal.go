package event

import (
	"encoding/hex"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/route"
)

// Deal is a manifest, with what its source has heard from each leg.
type Deal struct {
	route.Manifest
	Prepared, Committed, RolledBack route.LegSet
}

// Append encodes the deal.
func (d *Deal) Append(out []byte) []byte {
	return append(d.Manifest.Append(out), byte(d.Prepared), byte(d.Committed), byte(d.RolledBack))
}

// ReadDeal decodes what Append wrote.
func ReadDeal(r *codec.Reader) Deal {
	return Deal{route.ReadManifest(r), route.LegSet(r.Byte()), route.LegSet(r.Byte()), route.LegSet(r.Byte())}
}

// Place is that of a leg, on the source.
func (d *Deal) Place(position int) Place {
	return Place{Peer: d.Legs[position].To.Ledger, Pair: d.Pair(position), Index: d.Legs[position].Index}
}

// Status is the deal as the API shows it. It is nil for nil.
func (d *Deal) Status() *ferryv1.Deal {
	if d == nil {
		return nil
	}
	id := d.ID()
	status := &ferryv1.Deal{Id: hex.EncodeToString(id[:]), Terms: d.CopyOfTerms()}
	for i, leg := range d.Legs {
		state := ferryv1.LegState_LEG_STATE_UNSPECIFIED
		switch {
		case d.Committed.Has(i):
			state = ferryv1.LegState_LEG_STATE_COMMITTED
		case d.RolledBack.Has(i):
			state = ferryv1.LegState_LEG_STATE_ROLLED_BACK
		case d.Prepared.Has(i):
			state = ferryv1.LegState_LEG_STATE_PREPARED
		}
		pair := &ferryv1.Pair{From: d.Source.String(), To: leg.To.String(), Lane: uint32(leg.Lane)}
		status.Legs = append(status.Legs, &ferryv1.LegStatus{Pair: pair, Index: leg.Index, State: state})
	}
	return status
}

// DealStatus is nil unless the outcome is a deal's. Each leg has its attachments, as in the call's record.
func (o *Outcome) DealStatus() *ferryv1.Deal {
	status := o.Deal.Status()
	if status != nil {
		ShowAttachments(o.Attachments, status)
	}
	return status
}

// ShowAttachments returns a call's as the API shows them. If the call is a deal, it gives each leg its own instead.
func ShowAttachments(lists document.Lists, deal *ferryv1.Deal) []*ferryv1.Attachment {
	if deal == nil {
		return lists.At(0).Status()
	}
	for i, leg := range deal.Legs {
		leg.Attachments = lists.At(i).Status()
	}
	return nil
}
