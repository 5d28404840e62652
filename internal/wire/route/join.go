package route

import (
	"slices"

	"tidewater.example/ferry/internal/wire/limit"
)

// Join returns one delivery that brings the segments of two under the newer one's proof (R10), so that a ledger
// checks one header for both. It is what the source itself gives a relay that reads those segments together.
//
// It returns nil unless the newer seal says all that the older does. A fork, or an ack that falls or differs, must
// reach the ledger as the source attested it (R15), and a rotation must end its delivery (R14).
func Join(older, newer *Delivery) []byte {
	was, now := &older.Seal, &newer.Seal
	sameRoute := was.Network == now.Network && was.Source == now.Source && was.Destination == now.Destination
	ackStands := now.Ack == was.Ack || now.Ack.Segment > was.Ack.Segment
	// Any terms leave room for a delivery of this size.
	small := older.Size+newer.Size <= limit.ProofBytes && len(older.Bodies)+len(newer.Bodies) <= limit.DeliverySegments
	if !sameRoute || newer.Start != was.Head || !ackStands || !small {
		return nil
	}
	chain, err := older.hash()
	if err != nil || chain[len(chain)-1].rotation != nil {
		return nil
	}
	return EncodeDelivery(older.Start.Link, slices.Concat(older.Bodies, newer.Bodies), newer.Proof)
}
