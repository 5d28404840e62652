package gateway

import "time"

// Package submit has the limits on operations that wait for their block.
const (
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
	// maxOpenWaits bounds the requests that wait for an outcome, which count as no others. One token's waits for one
	// peer may have half.
	maxOpenWaits = 1 << 16
	// maxHistoryReads bounds one token's reads of old blocks. Each takes one of the 1,024 calls that the
	// link to the ledger carries, and megabytes of buffer, for as long as its app does not read.
	maxHistoryReads = 32
	// maxServiceQueries bounds one service's queries at the ledger, and maxQueries all. Each takes one of those calls
	// too, while it waits for its service's others.
	maxServiceQueries = 64
	maxQueries        = 512
	// maxTokenReads bounds one token's look-ups that share no read, with its reads of pairs, and maxReads those of all.
	// Each takes one of those calls too, for as long as the archive or a busy node takes to answer.
	maxTokenReads = 64
	maxReads      = 256
	// maxTokenArchiveReads bounds its look-ups in the archive apart, so that one which hangs holds up no other read.
	maxTokenArchiveReads = 32
	// maxUnsentAnswers is where the gateway stops reading a stream whose app does not read its answers.
	maxUnsentAnswers = 1 << 16
	maxPairsRead     = 1024
	// responseBytes is where a stream's response is cut. With one more event it stays under the 4 MiB
	// that gRPC clients accept by default.
	responseBytes = 1 << 20

	// The feed keeps this much for streams that run a little behind. Slower ones read from the ledger.
	feedBlocks = 64
	feedBytes  = 16 << 20
	// After streams were ended it keeps returnFactor times as much, for returnWait. They come back together, and would
	// each need their own copy of the blocks that they missed.
	returnFactor = 16
	returnWait   = time.Minute

	// answerWait is how long a unary request waits for its block, beyond the time that one takes, before it says
	// "unknown".
	answerWait = 30 * time.Second
	// waitsRetry is the pause advised to a wait that has no room. Room comes only as outcomes do.
	waitsRetry = 2 * time.Second
	// readWait is how long a read tries to reach a node that is up to date.
	readWait = 3 * time.Second
	// outageGrace is how long a block may be overdue before the gateway doubts its ledger, and probeWait how
	// long it then waits for an answer. Together they ride out a failover.
	outageGrace = 3 * time.Second
	probeWait   = 2 * time.Second
	ledgerPing  = 3 * time.Second
	// A node has readPatience to answer a read before another is asked too.
	readPatience = 300 * time.Millisecond

	// Pauses after a failure double between these bounds.
	firstRetry = 2 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
)
