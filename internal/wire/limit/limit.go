// Package limit has the bounds that apps, members and ledgers must agree on. Each is the most that is allowed,
// unless its name says least. A bound that one process chooses for itself, such as that of a queue, stays beside it.
//
// Blocks depend on nearly all of these, so changing one takes a new version of the rules.
package limit

import "time"

// One call.
const (
	// NameBytes bounds the name of a network, ledger, service or node.
	NameBytes    = 64
	KeyBytes     = 128
	PayloadBytes = 256 << 10
	Timeout      = 7 * 24 * time.Hour
	// BatchOps bounds the operations of one batch.
	BatchOps = 4096
)

// Vouching is the longest that an operation takes from a gateway's look at the store of documents to its block (A2).
const Vouching = time.Minute

// Dated keys (R7).
const (
	// KeyLead is how far a key's date may be ahead of the block that saves its call.
	KeyLead = time.Minute
	// KeyLag is how long after its date a call may settle and still be forgotten. With KeyLead it
	// bounds the blocks that a search for a forgotten key reads.
	KeyLag = 2 * time.Minute
	// A key window is in seconds. The least leaves a key the time to reach its block.
	LeastKeyWindowS = 10
	KeyWindowS      = 366 * 24 * 3600
)

// One run of a handler.
const (
	HandlerSends = 64
	// HandlerBytes bounds its keys, values and logs together.
	HandlerBytes = 4 << 20
)

// One deal (D1). PayloadBytes bounds all of its legs together.
const (
	LeastDealLegs = 2
	DealLegs      = 8
	// DealTermsBytes is small, since the terms go wherever the deal's manifest does.
	DealTermsBytes = 1 << 10
)

// Documents (A1).
const (
	DocumentBytes = 1 << 30
	// Attachments bounds those of one call, leg or result.
	Attachments = 16
	// PeerWants bounds the documents that one peer's calls may be waiting for.
	PeerWants = 4096
	// ResultWants bounds the documents of one peer's results that are being fetched.
	ResultWants = 1024
)

// Timers (L6).
const (
	TimerDelay    = 366 * 24 * time.Hour
	TimerBytes    = 1 << 10
	ServiceTimers = 1 << 20
)

// Proofs, which have room for several hundred validators.
const (
	RootBytes        = 32 << 10
	AttestationBytes = 60 << 10
	// ProofBytes bounds what a delivery of one segment adds to that segment.
	ProofBytes = 64 << 10
	// Validators keeps an attestation of Ferry's own engines, at 76 bytes a signature, well within AttestationBytes.
	Validators = 256
	// AnnouncedRotations bounds the signatures that one announcement makes a ledger check.
	AnnouncedRotations = 8
	// AnnouncementBytes holds that many, each with its root and proof, and the proof of the key.
	AnnouncementBytes = (AnnouncedRotations + 1) * (RootBytes + ProofBytes)
	// RotationPageBytes bounds the earlier rotations that a relay brings at a time. Any one fits.
	RotationPageBytes = RootBytes + ProofBytes
)

// What the terms between two ledgers may allow.
const (
	SegmentBytes     = 512 << 10
	DeliveryBytes    = 4 << 20
	DeliverySegments = 4096
	// LeastSegmentBytes leaves room for a rotation.
	LeastSegmentBytes = 2 * RootBytes
	// LeastPayloadBytes leaves room for the text that explains a rollback.
	LeastPayloadBytes = 256
)

// Members' records (R20), and admins' orders (R23).
const (
	// MemberRelays bounds one member's share of the roster, and of every ledger's connections.
	MemberRelays = 16
	// RecordBytes has room for about 200 nodes.
	RecordBytes = 64 << 10
	// RecordOffers bounds the records in one request, and so the signatures that a stranger can have a node check.
	RecordOffers = 64
	// ExchangeBytes bounds that request, and so the memory that a stranger can have a node hold.
	ExchangeBytes = 1 << 20
	// BlockOrders bounds the orders of one block, and so the signatures that its proposer can have checked.
	BlockOrders = 32
)
