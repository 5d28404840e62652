package submit

import "time"

// Limits bounds the operations that a gateway holds between accepting them and their finalized block.
type Limits struct {
	Calls, Bytes int
	// BlockSteps and BlockBytes are a block's capacity.
	BlockSteps, BlockBytes int
	// Interval and Finality are the ledger's. A refusal for want of room advises a wait of one interval.
	Interval, Finality time.Duration
}

// LimitsFor sizes a gateway for a ledger's block capacity, block interval and finality delay. It holds
// what the blocks that await finality can take, and a few blocks more. A longer queue would not be
// served faster: it would only keep a flood's calls waiting for longer.
func LimitsFor(blockSteps, blockBytes int, interval, finality time.Duration) Limits {
	interval = max(interval, time.Millisecond)
	// Fast blocks are small ones, so the margin is also counted in time.
	blocks := int((finality + max(spareBlocks*interval, spareTime) + interval - 1) / interval)
	return Limits{
		Calls: min(blockSteps*blocks, maxHeldCalls), Bytes: min(max(blockBytes*blocks, leastHeldBytes), maxHeldBytes),
		BlockSteps: blockSteps, BlockBytes: blockBytes, Interval: interval, Finality: finality,
	}
}

// stepBytes is one step's part of a block's bytes.
func (l Limits) stepBytes() int { return max(1, l.BlockBytes/max(1, l.BlockSteps)) }

// saving is the longest that a ledger which is on time takes to answer.
func (l Limits) saving() time.Duration { return l.Interval + l.Finality }

// lateAfter is the delay that no sound ledger causes. Where blocks fall can cost a call one of them at any time.
func (l Limits) lateAfter() time.Duration { return max(l.Interval, leastBlock) + leastBlock/2 }

// tolerated is the wait that an overloaded flow keeps.
func (l Limits) tolerated() time.Duration { return max(toleratedWait, l.Interval*3/2) }

// longWait is the least that a call may wait for room, and the most that a refusal advises its app to wait.
func (l Limits) longWait() time.Duration { return l.tolerated() + burstWait }

// Admission.
const (
	spareBlocks = 6
	spareTime   = 3 * time.Second
	// One service may hold half: at least an app's largest request, and at most 3 s of calls at 170,000 a second,
	// or its pair's whole window of bytes.
	leastHeldBytes = 16 << 20
	maxHeldCalls   = 1 << 20
	maxHeldBytes   = 256 << 20
	// A token, however many services it has, leaves free one part in so many.
	tokenParts   = 8
	maxIdleNames = 1 << 16
	// refusalGap is the longest that a stream's refusal waits to share a response with others.
	refusalGap = 100 * time.Millisecond

	// answerPatience is how long apps wait for a call to be saved before they try another gateway.
	answerPatience = 10 * time.Second
	// The calls to a peer may outrun it for so long and still be a burst. The ledger's own hold up all its services.
	peerBurst, ledgerBurst = 7500 * time.Millisecond, 6 * time.Second
	// A call with a longTimeout is saved at once while its peer is on time or silent.
	longTimeout = time.Minute
	// toleratedWait is the queue that an overloaded flow keeps.
	toleratedWait = 1500 * time.Millisecond
	burstWait     = 3500 * time.Millisecond
	// longestSpacing bounds what slow blocks add to that.
	longestSpacing = 4 * time.Second
	// leastBlock stands in for a shorter interval, which one sync could fill. A period is about one such block.
	leastBlock  = time.Second
	leastPeriod = leastBlock * 3 / 4
	// A queue of under shortWait counts as none.
	shortWait = 500 * time.Millisecond
	// A queue that cannot grow, because apps bound their open calls, must shrink by this part of the calls that pass.
	standingParts = 16
	// These say how long a flow remembers its pace and its shortest timeout, and a route a callee that it has named.
	statedMemory  = 4 * time.Second
	paceMemory    = 3 * time.Second
	timeoutMemory = 30 * time.Second
	calleeMemory  = time.Minute
	// A flow knows the size of about so many calls.
	sizedCalls = 64
	// A flow notes when its calls came at most so often, and at most once in this part of the oldest one's age.
	markGap, markParts = 50 * time.Millisecond, 32
	// A block of fewer steps than this takes its time whatever it holds, and so does not tell the ledger's speed.
	tellingSteps = 256
	// A block gives no notice of a flow that has fewer calls than this.
	leastTold = 4
	// leastLimit is small, since a thin route has only a few calls on their way.
	leastLimit = 8
	// A flow that is on time has room for so many calls, though nothing is known of it.
	fewCalls = 64
	// A service that has lately offered no more than this is quiet, however small an equal part of the limit is.
	rareCalls = 2
	// A flow is silent once it has passed no call for so many of its periods.
	silentSpans = 4
)

// The queue.
const (
	// guard is how long before a cut the gateway stops holding calls. It covers signing, the node's checks and a
	// late wake-up. linger is the hold when the next cut is not known.
	guard  = 5 * time.Millisecond
	linger = 2 * time.Millisecond
	// leadStep is the most by which one late batch raises a lead of zero. It may have been a pause.
	leadStep = 2 * time.Millisecond
	// The lead loses one part in leadDecay with each block.
	leadDecay = 16
	// leadGap spaces the batches within a long lead, most of which miss the cut in any case.
	leadGap = 4 * time.Millisecond

	// sourceSteps is what a call takes on its own ledger: it is saved, and its outcome applied.
	sourceSteps = 2
	// mempoolBlocks is how many blocks of a gateway's batches a ledger keeps waiting.
	mempoolBlocks = 2
	// An overdue ledger has this many times its last block waiting: one that runs, and room for the next to double.
	overdueBlocks = 3
	// While there is a backlog, the window holds this many batches at least.
	windowBatches = 16
	// turnSteps is how many small operations a service or token has in one turn of the backlog.
	turnSteps = 8
	// Services that have no backlog may exceed the window by this part of a block. One takes at most this part of
	// their room at a time.
	passingParts, passerParts = 16, 4
	// Past half of a block, the window of a backlog grows by this part of one.
	growthParts = 8
	// onsetBlocks is about a round trip: the time until a flood's receipts show how much of a block is left for it.
	onsetBlocks = 4
	// While there is a backlog, the gateway asks what the ledger has run so many times in an interval.
	pollsPerBlock = 10
)

// The session.
const (
	// MaxBatchOps is small because a block takes batches whole. At this size a signature costs under 0.1 µs a call.
	MaxBatchOps      = 1024
	maxBatchBytes    = 1 << 20
	maxSubmitBytes   = 4 << 20
	maxSubmitBatches = 256

	// stallWait is the longest that batches wait for an overdue block before another node is tried.
	stallWait = 10 * time.Second
	// For a submission, and for passing it on, a node has nodePatience, more if that has lately been slow, and time
	// for the bytes at nodeBytesPerSecond.
	nodePatience       = 50 * time.Millisecond
	nodeBytesPerSecond = 4 << 20

	// Pauses after a failed submission double between these bounds.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	// With nothing new to submit, the gateway asks whether its batches are still in the mempool after
	// pauses that double between these bounds.
	firstProbe = 250 * time.Millisecond
	lastProbe  = time.Second
)
