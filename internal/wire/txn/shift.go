package txn

import "time"

// Shift names one unbroken line of a worker's votes, all made on one view of its state (W2).
//
// Its high half tells it from other shifts, and its low half is the baton's version when it began. A
// vote's round is its shift plus the number of rounds that its pair has ended. Both counts only rise,
// so their sum matches the ledger's only if neither has moved.
type Shift uint64

// Round is what the shift's votes carry on a pair that has ended so many rounds.
func (s Shift) Round(ended uint64) uint64 { return uint64(s) + ended }

// ShiftOf reverses Round.
func ShiftOf(round, ended uint64) Shift { return Shift(round - ended) }

// NameOf returns what tells a round's shift from the others.
func NameOf(round uint64) uint32 { return uint32(round >> 32) }

// SignEvery is how often a worker that is busy with a call gives a sign of life.
const SignEvery = 250 * time.Millisecond

// IsSign reports whether a vote is a sign of life.
func (op *Op) IsSign() bool { return op.Index == 0 && op.Oversized }

// Baton says whose votes count for a worker's service.
type Baton struct {
	// Holder is the one shift whose votes stand.
	Holder Shift
	// Version rises in each block in which the holder changes, or a call that has a vote is decided.
	Version uint32
	// Crew, if not empty, holds the baton in Holder's place. It has the shift that serves each lot of pairs (W5).
	Crew []Shift
	// Kept has the pairs that do not go by their lots. It is empty if Crew is.
	Kept []Kept
}

// Begin returns a shift that may take the baton as it is now. The name must be random. Its top bit is
// dropped, so that a round fits a signed integer.
func (f Baton) Begin(name uint32) Shift { return Shift(name>>1)<<32 | Shift(f.Version) }

// Admits reports whether the shift holds the baton, or would take it with a vote. Once it is false for a
// shift, it stays so.
func (f Baton) Admits(s Shift) bool { return s == f.Holder || uint32(s) == f.Version }
