package host

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// SetValidators tells admins how the validators of a replicated ledger look from this node. The host keeps the value.
func (h *Host) SetValidators(seen *ledgerv1.Validators) { h.validators.Store(seen) }

// SetQuorumTrip tells clients how far this node is from a quorum of its ledger's nodes.
func (h *Host) SetQuorumTrip(trip time.Duration) { h.quorumTripUs.Store(trip.Microseconds()) }
