package proof

import (
	"fmt"

	"tidewater.example/ferry/internal/route"
)

// EvidenceFormat names the encoding of an Evidence.
const EvidenceFormat = "ferry/evidence/v1"

// Evidence is the content of an evidence file: why one ledger froze another (R15).
type Evidence struct {
	Format string `json:"format"`
	// Ledger is the frozen one, whose trust root checks the Delivery.
	Ledger   string `json:"ledger"`
	Delivery []byte `json:"delivery"`
	// Accusation is only the word of the ledger that froze it.
	Accusation Accusation `json:"accusation"`
}

// Accusation is what a ledger says of a delivery that it froze a peer for.
type Accusation struct {
	// Height and TimeMs are those of the block that froze the peer.
	Height uint64 `json:"height"`
	TimeMs int64  `json:"time_unix_ms"`
	Reason string `json:"reason"`
	// Taken is the last segment that it has taken from the peer, up to the delivery's own last.
	Taken     uint64 `json:"taken"`
	TakenLink []byte `json:"taken_link"`
}

// VerifyEvidence returns the delivery and its block only if the trusted root attests every byte of its
// segments. Whether they contradict the route is for those who have the route's history to say.
func VerifyEvidence(verifiers *route.Verifiers, trusted Trust, untrusted *Evidence) (*route.Delivery, route.Attested, error) {
	if untrusted.Format != EvidenceFormat {
		return nil, route.Attested{}, fmt.Errorf("the format is %.40q, not %s", untrusted.Format, EvidenceFormat)
	}
	delivery, err := route.DecodeDelivery(untrusted.Delivery)
	if err != nil {
		return nil, route.Attested{}, err
	}
	if seal := &delivery.Seal; seal.Network != trusted.Network || seal.Source != trusted.Ledger {
		return nil, route.Attested{}, fmt.Errorf("it is of ledger %.64q in network %.64q", seal.Source, seal.Network)
	}
	attested, err := verifiers.Check(trusted.Root, delivery.Proof)
	if err == nil {
		err = delivery.CheckChain()
	}
	if err != nil {
		return nil, route.Attested{}, err
	}
	return delivery, attested, nil
}
