package route

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxRootBytes          = limit.RootBytes
	MaxAttestationBytes   = limit.AttestationBytes
	MaxProofBytes         = limit.ProofBytes
	MaxNameBytes          = limit.NameBytes
	MaxDeliverySegments   = limit.DeliverySegments
	MaxAnnouncedRotations = limit.AnnouncedRotations
)
