package offsite

import (
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/registry"
)

// FenceRules are the first under which a ledger with off-site blocks is fenced.
const FenceRules = 7

// Grade says how a ledger is fenced. Each has all that the one before has.
type Grade int

const (
	// Unfenced validators sign with no gate's leave.
	Unfenced Grade = iota
	// Gated validators can be stopped through their archive.
	Gated
	// InBucket gates do not go back with a node's disk, as those in a directory may.
	InBucket
	// Bound gates stay where they are until the admins or a recovery move them. Every ledger off loopback has them.
	Bound
)

// GradeOf is the one place that decides whether the blocks under some rules are fenced. The archive may be nil.
func GradeOf(place *archive.Archive, offSite bool, rules uint32) Grade {
	switch {
	case place == nil || !offSite || rules < FenceRules:
		return Unfenced
	case !place.IsBucket():
		return Gated
	case rules < registry.GuardedRules:
		return InBucket
	}
	return Bound
}

// IsFenced reports whether a recovery can stop the validators.
func (g Grade) IsFenced() bool { return g >= Gated }
