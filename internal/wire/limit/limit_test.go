package limit_test

import (
	"testing"

	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// Otherwise something that one limit lets in would be stuck for good at the next.
func TestEachLimitFitsWithinTheNext(t *testing.T) {
	const hashBytes, signatureBytes = len(route.Hash{}), 76
	for what, sizes := range map[string][2]int{
		"the largest call in a segment":    {limit.PayloadBytes + route.MaxMessageOverhead, limit.SegmentBytes},
		"a rotation in the least segment":  {limit.RootBytes + route.MaxMessageOverhead, limit.LeastSegmentBytes},
		"a proven segment in a delivery":   {limit.SegmentBytes + limit.ProofBytes, limit.DeliveryBytes},
		"a delivery in a message":          {limit.DeliveryBytes, rpc.DefaultMaxMessageBytes},
		"the most validators in a root":    {limit.Validators * hashBytes, limit.RootBytes},
		"their signatures in attestations": {limit.Validators * signatureBytes, limit.AttestationBytes},
		"an attested path in a proof":      {limit.AttestationBytes + merkle.MaxDepth*hashBytes, limit.ProofBytes},
	} {
		if sizes[0] >= sizes[1] {
			t.Errorf("there is no room for %s: %d bytes in %d", what, sizes[0], sizes[1])
		}
	}
}
