package route

import "tidewater.example/ferry/internal/wire/limit"

// These are package limit's, under their former names.
const (
	MaxNameBytes          = limit.NameBytes
	MaxDeliverySegments   = limit.DeliverySegments
	MaxAnnouncedRotations = limit.AnnouncedRotations
)
