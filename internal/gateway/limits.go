package gateway

import "time"

// Limits bounds the operations that a gateway holds between accepting them and their finalized block.
type Limits struct {
	Calls, Bytes int
	// BlockSteps and BlockBytes are a block's capacity.
	BlockSteps, BlockBytes int
	// RetryAfter is what a refusal for want of room advises.
	RetryAfter time.Duration
	// Interval and Finality are the ledger's, for the throttle. Without an interval there is none.
	Interval, Finality time.Duration
}

// stepBytes is one step's part of a block's bytes.
func (l Limits) stepBytes() int { return max(1, l.BlockBytes/max(1, l.BlockSteps)) }

// LimitsFor sizes a gateway for a ledger's block capacity, block interval and finality delay. It holds
// what the blocks that await finality can take, and a few blocks more. A longer queue would not be
// served faster: it would only keep a flood's calls waiting for longer.
func LimitsFor(blockSteps, blockBytes int, interval, finality time.Duration) Limits {
	interval = max(interval, time.Millisecond)
	// Fast blocks are small ones, so the margin is also counted in time.
	blocks := int((finality + max(spareBlocks*interval, spareTime) + interval - 1) / interval)
	return Limits{
		Calls:      min(blockSteps*blocks, maxHeldCalls),
		Bytes:      min(max(blockBytes*blocks, 2*maxRequestBytes), maxHeldBytes),
		BlockSteps: blockSteps,
		BlockBytes: blockBytes,
		RetryAfter: interval,
		Interval:   interval,
		Finality:   finality,
	}
}

const (
	spareBlocks = 6
	spareTime   = 3 * time.Second
	// One service may hold half: 3 s of calls at 170,000 a second, or its pair's whole window of bytes.
	maxHeldCalls = 1 << 20
	maxHeldBytes = 256 << 20
	// A token, however many services it has, leaves free one part in so many.
	tokenParts = 8
	// mempoolBlocks is how many blocks of a gateway's batches a ledger keeps waiting.
	mempoolBlocks = 2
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

	// maxRequestBytes bounds a message from an app. It holds 30 of the largest payloads.
	maxRequestBytes = 8 << 20
	// maxRequestItems bounds the calls of a message, or the values of a JSON one, before it is decoded:
	// an empty item takes two bytes to send and a hundred times that to hold.
	maxRequestItems = 1 << 18
	// maxJSONDepth stays within what the protobuf libraries of other languages will nest.
	maxJSONDepth = 30
	// maxOpenRequests bounds the requests and streams in progress, and maxUploadBytes the messages that have
	// arrived in part. One token may have half of each.
	maxOpenRequests = 1 << 16
	maxUploadBytes  = 32 * maxRequestBytes
	// maxHistoryReads bounds one token's reads of old blocks. Each takes one of the 1,024 calls that the
	// link to the ledger carries, and megabytes of window, for as long as its app does not read.
	maxHistoryReads = 32
	// maxUnsentAnswers is where the gateway stops reading a stream whose app does not read its answers.
	maxUnsentAnswers = 1 << 16
	maxIdleShares    = 1 << 16
	maxPairsRead     = 1024
	// responseBytes is where a stream's response is cut. With one more event it stays under the 4 MiB
	// that gRPC clients accept by default.
	responseBytes = 1 << 20

	// A block takes batches whole, so small ones fill it better. At this size a signature costs under
	// 0.1 µs a call.
	maxBatchOps      = 1024
	maxBatchBytes    = 1 << 20
	maxSubmitBytes   = 4 << 20
	maxSubmitBatches = 256

	// The feed keeps this much for streams that run a little behind. Slower ones read from the ledger.
	feedBlocks = 64
	feedBytes  = 16 << 20

	// guard is how long before a cut the gateway stops holding calls. It covers signing, admission and a
	// late wake-up. linger is the hold when the next cut is not known.
	guard  = 5 * time.Millisecond
	linger = 2 * time.Millisecond
	// leadGap spaces the batches within a long lead, most of which miss the cut in any case.
	leadGap = 4 * time.Millisecond

	// answerWait is how long a unary request waits for its block before it says "unknown".
	answerWait = 30 * time.Second
	// readWait is how long a read tries to reach a node that is up to date.
	readWait = 3 * time.Second
	// queryWait leaves the time to ask whether a ledger that has not answered a Query is there at all.
	queryWait = readWait - 2*readPatience
	// outageGrace is how long a block may be overdue before the gateway doubts its ledger, and probeWait how
	// long it then waits for an answer. Together they ride out a failover.
	outageGrace = 3 * time.Second
	probeWait   = 2 * time.Second
	// stallWait is the longest that batches wait for an overdue block before another node is tried.
	stallWait  = 10 * time.Second
	ledgerPing = 3 * time.Second
	// A node has readPatience to answer a read before another is asked too. For a submission, and for passing
	// it on, it has nodePatience, more if that has lately been slow, and time for the bytes at nodeBytesPerSecond.
	readPatience       = 300 * time.Millisecond
	nodePatience       = 50 * time.Millisecond
	nodeBytesPerSecond = 4 << 20

	// Pauses after a failure double between these bounds.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
	// With nothing new to submit, the gateway asks whether its batches are still in the mempool after
	// pauses that double between these bounds.
	firstProbe = 250 * time.Millisecond
	lastProbe  = time.Second
)
