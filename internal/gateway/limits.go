package gateway

import (
	"time"

	"tidewater.example/ferry/internal/gateway/front"
	"tidewater.example/ferry/internal/gateway/offer"
	"tidewater.example/ferry/internal/wire/limit"
)

// A gateway that is given a limit on its memory holds tokens to what is spare of that too.
const (
	// These are about what a request and a connection take. An upload's buffer doubles as it fills.
	requestBytes, connectionBytes, uploadCopies = 48 << 10, 64 << 10, 3
	// A token may have these when nothing is spare. The waits are for each peer.
	leastRequests, leastWaits, leastUploadBytes = 16, 4, front.MaxRequestBytes + smallBytes
	// These bounds are at most one part in so many of the limit.
	submittedParts, replayParts, decodingParts = 8, 16, 16
)

// Package submit has the limits on operations that wait for their block.
const (
	// maxOpenRequests bounds the requests and streams in progress, and maxUploadBytes the messages that have
	// arrived in part. One token may have half of each.
	maxOpenRequests = front.MaxStreams / 2
	maxUploadBytes  = 32 * front.MaxRequestBytes
	// maxOpenWaits bounds the requests that wait for an outcome, which count as no others. One token's waits for one
	// peer may have half.
	maxOpenWaits = front.MaxStreams / 2
	// maxAwaitedBytes bounds what call streams hold for the calls whose records they are to send. One token may have
	// half.
	maxAwaitedBytes = 256 << 20
	// maxHeldBytes is the gateway's account of memory, for blocks that requests read and answers on their way out.
	maxHeldBytes = 256 << 20
	// maxDecodingBytes bounds what one token's messages take from their decoding until they are submitted.
	maxDecodingBytes = 64 << 20
	// replayBytes of old blocks are kept for streams that need the same ones.
	replayBytes = 128 << 20
	// maxHistoryReads bounds one token's requests that are reading old blocks, and maxFetches the reads of all that are
	// at the ledger. Each of those takes one of the 1,024 calls that the link to a node carries.
	maxHistoryReads = 32
	maxFetches      = 2 * maxHistoryReads
	// maxInboxReads bounds the reads for workers' streams, which take such calls too. One token may have half.
	maxInboxReads = 64
	// maxServiceQueries bounds one service's queries at the ledger, and maxQueries all. One token may have half. Each
	// takes one of those calls too, while it waits for its service's others.
	maxServiceQueries = 64
	maxQueries        = 256
	// maxTokenReads bounds one token's look-ups that share no read, with its reads of pairs, and maxReads those of all.
	// Each takes one of those calls too, for as long as the archive or a busy node takes to answer.
	maxTokenReads = 64
	maxReads      = 256
	// maxTokenArchiveReads bounds its look-ups in the archive apart, so that one which hangs holds up no other read.
	maxTokenArchiveReads = 32
	// maxUnsentAnswers is where the gateway stops reading a stream whose app does not read its answers.
	maxUnsentAnswers = 1 << 16
	maxPairsRead     = 1024
	// maxAnswerBytes is the most that gRPC clients accept by default. It holds the answers to maxBatchCalls.
	maxAnswerBytes = 4 << 20
	maxBatchCalls  = 100_000

	// answerWait is how long a unary request waits for its block, beyond the time that one takes, before it says
	// "unknown".
	answerWait = 30 * time.Second
	// waitsRetry is the pause advised to a wait that has no room. Room comes only as outcomes do.
	waitsRetry = 2 * time.Second
	// readWait is how long a read tries to reach a node that is up to date.
	readWait = offer.ReadWait
	// outageGrace is how long a block may be overdue before the gateway doubts its ledger, and probeWait how
	// long it then waits for an answer. Together they ride out a failover.
	outageGrace = limit.GatewayLag
	probeWait   = 2 * time.Second
	// ledgerPing leaves the links of a quiet ledger to watchContact.
	ledgerPing = 5 * time.Second
	// A node has readPatience to answer a read before another is asked too.
	readPatience = 300 * time.Millisecond

	// Pauses after a failure double between these bounds.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
)
