package relay

import (
	"bytes"
	"errors"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/route"
)

// maxPreviews bounds those of one route that await their attestation.
const maxPreviews = 256

// A preview is a delivery that was passed on before its block was
// final. Only its proof is kept, to check the attestation against.
type preview struct {
	segment uint64
	proof   route.Proof
}

// upcoming passes on a preview. Any failure only means that the delivery is
// fetched whole once it is final.
func (t *track) upcoming(now time.Duration, notice *ledgerv1.Head) {
	wanted := t.core.Upcoming(now, notice.GetUpcoming(), int(notice.GetBytes()))
	pending := t.core.Status().Pending
	t.previews = slices.DeleteFunc(t.previews, func(p preview) bool {
		// A segment that is announced again is of a block that replaces a lost one.
		return p.segment <= pending || p.segment >= notice.GetUpcoming()
	})
	if !wanted || len(notice.GetDelivery()) == 0 || len(t.previews) >= maxPreviews {
		return
	}
	delivery, err := t.decode(notice.GetDelivery())
	if err != nil {
		t.relay.metrics.unverified.Inc()
		t.complain(now, "not carrying a preview that fails verification", err.Error())
		return
	}
	if t.to.offer(offer{kind: previewOffer, bytes: notice.GetDelivery()}) {
		t.relay.metrics.previews.Inc()
		t.relay.metrics.bytes.Add(float64(len(notice.GetDelivery())))
		// The statement is copied so that it does not keep the body alive.
		proof := route.Proof{Statement: bytes.Clone(delivery.Proof.Statement), Path: delivery.Proof.Path}
		t.previews = append(t.previews, preview{delivery.Seal.Head.Segment, proof})
	}
}

func (t *track) findPreview(segment uint64) *preview {
	if at := slices.IndexFunc(t.previews, func(p preview) bool { return p.segment == segment }); at >= 0 {
		return &t.previews[at]
	}
	return nil
}

func (t *track) verifyAttestation(parcel decide.Parcel) error {
	p := t.findPreview(parcel.Last)
	if p == nil {
		return errors.New("the attestation has no preview")
	}
	proof := p.proof
	proof.Attestation = parcel.Bytes
	_, err := t.relay.config.Verifiers.Check(t.root, proof)
	return err
}
