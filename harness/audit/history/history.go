// Package history is what the audit's callers and workers sent and heard.
//
// Durations count from the start of the audit on the one monotonic clock of the process that drove
// it. Times in Unix milliseconds are a ledger's block times. The two are never compared.
package history

import (
	"strings"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
)

// The services of each audited ledger.
const (
	Till    = "till"    // escrow; makes and takes every kind of call
	Bulk    = "bulk"    // escrow; pipelines
	Pulse   = "pulse"   // escrow; plain calls that nothing may hold up
	Vault   = "vault"   // escrow; allows no caller
	Annex   = "annex"   // escrow; has no call open but those that fill the last of a window
	Desk    = "desk"    // a worker
	Shop    = "shop"    // a worker that runs twice, and sells from one stock to all callers
	Envoy   = "envoy"   // escrow; deals with the amnesiac alone, and is judged by probes
	Porter  = "porter"  // escrow; deals with guests alone, and is judged by probes
	Missing = "missing" // not registered
)

// StallLimitMs is every service's. It is short, so that calls that are never ready do not fill a run.
const StallLimitMs = 2000

// KeyWindowMs is every ledger's. It is the shortest allowed, so that dated keys are forgotten within a run.
const KeyWindowMs = 10_000

// GoClient stands for the gateway in an attempt that the Go client made.
const GoClient = "client"

// Workers are the services that votes decide.
var Workers = []string{Desk, Shop}

// Escrows are the services whose books are judged.
var Escrows = []string{Till, Bulk, Pulse, Vault, Annex}

// Split takes ledger/service apart.
func Split(address string) (ledger, service string) {
	ledger, service, _ = strings.Cut(address, "/")
	return ledger, service
}

// History is a whole audit, of a network that had carried no call before it.
type History struct {
	// MaxSilence, if set, is the longest that the faults give a ledger cause to make no block.
	MaxSilence time.Duration
	Setback    Setback
	Ledgers    map[string]*Ledger
	Attempts   []Attempt
	Readings   []Reading
	Errands    []Errand
	Forgotten  []Forgotten
	Counters   []Counters
	Queries    []Exchange
	Offers     []Offer
	Votes      []Vote
	Waivers    []Waiver
	Proofs     []Proof
	Probes     []Probe
	Routes     []Route
	Fetches    []Fetch
	Lies       []Lie
	Taps       []Tap
	// Unfinished is work that the network had not let the audit complete when its time ran out.
	Unfinished []string
	// Relayless has the times during which the faults let no relay run.
	Relayless []Span
}

// Span is a part of a run.
type Span struct{ From, To time.Duration }

// Setback says that a ledger's clock was so far behind for a time. Without one, no ledger may be ahead (R24).
type Setback struct {
	Ledger          string
	By, From, Until time.Duration
}

// Ledger is what was read from one ledger, once while faults went on and once more at the end.
type Ledger struct {
	Terms
	// BlockSteps is what one block can do, if it is known.
	BlockSteps  int
	Live, Final View
	// Followed is the till's outcomes, as the Go client yielded them.
	Followed Stream
	// Stores are the decisions that each copy of the shop committed, without their times.
	Stores [2]Stream
	// Sent and Received are the listings of ended calls, which have no results and no positions.
	Sent, Received []Event
	// Seals are all that the ledger's blocks stated, in order, by peer.
	Seals map[string][]Seal
}

// Seal says that a block had cut a peer's segments as far as Head, and taken that peer's as far as Ack.
type Seal struct{ Height, Head, Ack uint64 }

// Terms are the windows that a ledger gives its peers.
type Terms struct {
	PairCalls  uint64 `toml:"pair_calls"`
	PairBytes  uint64 `toml:"pair_bytes"`
	RouteCalls uint64 `toml:"route_calls"`
	RouteBytes uint64 `toml:"route_bytes"`
}

// View is one reading of a ledger from its first block.
type View struct {
	// Verdicts are the desk's, and Sales the shop's.
	Outcomes, Verdicts, Sales Stream
	Books                     map[string]*Book
}

// Book is an escrow service's entries, and its account when the last was read.
type Book struct {
	Entries []escrow.Entry
	Account escrow.Account
}

// Stream is what a reader heard over any number of connections, each resumed from its cursor.
type Stream struct {
	Events []Event
	Blocks []Block
	// Next is the reader's last cursor.
	Next    Place
	Resumes int
}

// Place is a position in a ledger's stream.
type Place struct {
	Height   uint64
	Position uint32
}

// Before reports whether p comes before q.
func (p Place) Before(q Place) bool {
	return p.Height < q.Height || p.Height == q.Height && p.Position < q.Position
}

// Block is the heading of one response of a stream.
type Block struct {
	Height  uint64
	Time    int64
	Heard   time.Duration
	Gateway string
}

// End is how a call ended.
type End struct {
	Verdict ferryv1.Verdict `json:",omitempty"`
	Reason  ferryv1.Reason  `json:",omitempty"`
	Result  string          `json:",omitempty"`
}

// Executed reports whether the call ran.
func (e End) Executed() bool { return e.Verdict == ferryv1.Verdict_VERDICT_EXECUTED }

// Event is an outcome, or a verdict on a call to a worker.
type Event struct {
	Place
	End
	Time  int64
	Pair  escrow.Pair
	Index uint64
	// Outcomes only.
	Key         string `json:",omitempty"`
	SavedHeight uint64 `json:",omitempty"`
	Waived      bool   `json:",omitempty"`
	// Executed verdicts only.
	Sum string `json:",omitempty"`
}

// Exchange is one request to a gateway.
type Exchange struct {
	Gateway      string
	Began, Ended time.Duration
	// Height is the finalized block that the answer came from, if it names one.
	Height uint64 `json:",omitempty"`
}

// Attempt is one try at saving a call. Its fate is unknown if no answer came.
type Attempt struct {
	Exchange
	Pair      escrow.Pair
	Key       string
	After     string `json:",omitempty"`
	Order     escrow.Order
	Sum       string
	TimeoutMs uint32 `json:",omitempty"`

	Fate         ferryv1.Fate
	Index        uint64        `json:",omitempty"`
	Duplicate    bool          `json:",omitempty"`
	Cause        ferryv1.Cause `json:",omitempty"`
	Retry        ferryv1.Retry `json:",omitempty"`
	RetryAfterMs uint32        `json:",omitempty"`
	Message      string        `json:",omitempty"`
	// Outcome is set if the caller waited for it.
	Outcome *End `json:",omitempty"`
}

// Errand is the Go client's last word on a call. The attempts behind it are one Attempt of unknown fate.
type Errand struct {
	Pair     escrow.Pair
	Key, Sum string
	Act      escrow.Act
	Fate     ferryv1.Fate
	// Cause is unspecified if the caller stopped waiting.
	Cause         ferryv1.Cause `json:",omitempty"`
	Index, Height uint64
	Outcome       *End `json:",omitempty"`
}

// Forgotten says that a ledger had forgotten a dated key by a block time.
type Forgotten struct {
	Service, Key string
	Time         int64
}

// Method is a request that returns a call's status.
type Method string

// The methods of a Reading.
const (
	Lookup   Method = "lookup"
	Withdraw Method = "withdraw"
	Cancel   Method = "cancel"
)

// Reading is a request about the call under a key. Its stage is unspecified if no status came.
type Reading struct {
	Exchange
	Method       Method
	Service, Key string
	MinHeight    uint64        `json:",omitempty"`
	Cause        ferryv1.Cause `json:",omitempty"`

	Stage                      ferryv1.Stage
	Pair                       escrow.Pair
	Index                      uint64
	SavedHeight, SettledHeight uint64
	SavedTime, Deadline        int64
	CancelSent, Waived         bool
	End
}

// Counters is one end of a pair at a height.
type Counters struct {
	Exchange
	Pair                                  escrow.Pair
	Source                                bool
	Outbound, Callback, Inbound, Rollback uint64
	// Waiting is set at a destination that has the next call, and does not hold it for an ack.
	Waiting bool `json:",omitempty"`
	// HandedOver says that a worker has had that call in hand (W6).
	HandedOver bool `json:",omitempty"`
	// Renewals counts the times that its stall limit has begun again.
	Renewals uint32 `json:",omitempty"`
	// HeldSince is the block time at which its present hold began.
	HeldSince int64 `json:",omitempty"`
	// Final is set on those read after every call had settled.
	Final bool `json:",omitempty"`
}

// Offer is a call that a worker was asked to vote on.
type Offer struct {
	Pair                 escrow.Pair
	Index, Round, Height uint64
	// Follows is the pair's previous offer on the same stream, or 0 if this one restarts the pair.
	Follows  uint64
	Restart  bool
	Sum      string
	Deadline int64
}

// Vote is a vote that a worker sent, whatever became of it. Its result is unique to its round.
type Vote struct {
	Pair         escrow.Pair
	Index, Round uint64
	// Height is that of the offer.
	Height uint64
	Refuse bool
	Result string
}

// Waiver is an admin's request to skip a handler.
type Waiver struct {
	Pair  escrow.Pair
	Index uint64
}

// Proof is what an exported proof states, and whether it verified.
type Proof struct {
	Service, Key string
	// Stated is the proof's record, as the audit decodes it.
	Stated   Event
	Verified bool
	// Rotations is how many changes of validators it leads through.
	Rotations int
	// Forgeries are the alterations that verified too.
	Forgeries []string
}

// Probe is a request that must be turned away for a stated cause.
type Probe struct {
	Promise, Name string
	Want, Got     string
}

// Route is what a ledger's admin read of its two routes with a peer.
type Route struct {
	Ledger, Peer        string
	Height              uint64
	Head, Acked, Cursor uint64
	Frozen              string `json:",omitempty"`
}

// Fetch is a relay's request for the segments of a route that come after one.
type Fetch struct {
	From, To    string
	After, Head uint64
	// Served is set if the next segment came.
	Served bool
	// Taken is the destination's finalized cursor, read afterwards if the segment did not come.
	Taken uint64 `json:",omitempty"`
	// Flaw says how a delivery differs from the protocol's formats.
	Flaw string `json:",omitempty"`
}

// Tap is one message that a node sent to the audit's relay.
type Tap struct {
	Ledger string
	Bytes  int
	// Leak is the part of a call that could be read in it.
	Leak string `json:",omitempty"`
}

// Lie is a delivery that the audit's relay should not have made, with the ledger's answer.
type Lie struct {
	From, To  string
	Kind      string
	Admission ledgerv1.Admission
}

// Early is the one kind of lie that comes true if an honest relay fills the gap before it.
const Early = "delivered early"
