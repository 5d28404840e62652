package catchup

import "time"

const (
	// batchBytes and batchBlocks end an answer. Nodes compare chunks of state, so all must have the same batchBytes.
	batchBytes  = 4 << 20
	batchBlocks = 4096
	// maxMessageBytes holds a batch that ends with the heaviest block.
	maxMessageBytes = 512 << 20

	// requestSilence ends a request whose connection does not move. A peer that has died is found sooner, by pings.
	requestSilence = 40 * time.Second
	ping           = 2 * time.Second
	// firstSilence ends one that another peer could answer.
	firstSilence = 2 * time.Second
	// firstTurn is how long a peer may take over an answer before another is tried, in case it dawdles on purpose.
	firstTurn = 40 * time.Second
	// stragglerWait is how long the other peers are awaited once enough have answered.
	stragglerWait = 250 * time.Millisecond
	// The wait between attempts doubles from firstRetry to lastRetry.
	firstRetry = 25 * time.Millisecond
	lastRetry  = 500 * time.Millisecond
	// longestWay is how long a batch of history waits for a node that is behind.
	longestWay = 2 * time.Second
	// complaintInterval spaces the log lines of a node that cannot catch up.
	complaintInterval = 10 * time.Second

	// A copy of the state that has lost its pins goes on by the writes since, up to writesPerChunk times the bytes that
	// it has, and until their last values take maxAmendmentBytes of memory.
	writesPerChunk    = 4
	maxAmendmentBytes = 256 << 20

	// pinLife is how long a peer's pin lasts after it last asked for it.
	pinLife    = 2 * time.Minute
	pinRenewal = 7500 * time.Millisecond
)
