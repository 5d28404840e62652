package store

import "time"

// JournalHeights is for how many committed blocks the journal's entries can be read.
const JournalHeights = 16

const (
	// defaultGenerationBytes holds about 15,000 calls. A longer generation lets more short-lived
	// keys die before they reach Pebble, but two are in memory at a time.
	defaultGenerationBytes = 12 << 20

	// minGenerationBlocks keeps a generation open for the life of a call even when blocks are
	// large, unless it reaches heavyGenerationFactor times its usual weight.
	minGenerationBlocks   = 8
	heavyGenerationFactor = 6
	// minHeavyGenerationBlocks lets a call that takes the least time settle in memory.
	minHeavyGenerationBlocks = 2

	// checkpointFullness is how full the active generation is when the one before is checkpointed.
	// The later that is, the more of its keys have been written again and can be left out.
	checkpointFullness = 0.6

	// stallGenerationFactor is the weight, in usual generations, at which Commit waits for the last
	// checkpoint instead of using more memory. Only a disk slower than the blocks gets there.
	stallGenerationFactor = 12

	// hugeBytes is the weight that ends a generation, and waits for the last checkpoint, however few blocks it has.
	hugeBytes = 192 << 20

	// writeOverheadBytes and blockOverheadBytes weigh the index beside the data. The second also
	// ends the generations of a ledger whose blocks are empty.
	writeOverheadBytes = 32
	blockOverheadBytes = 1 << 10

	// A block's state can be exported for exportWithin after the next block, unless a generation ends. After that, the
	// large values that have been deleted leave memory, leastShedBytes or more at a time.
	exportWithin   = 2 * time.Second
	leastShedBytes = 256 << 10

	// maxWritesBytes keeps an offset into a block's writes within 32 bits.
	maxWritesBytes = 1<<32 - 1

	// largeValueBytes is the size from which a value is referred to and not copied. Such values come last in a
	// block's writes, so this number is part of the digest's definition.
	largeValueBytes = 1 << 10
	// uncopiedBytes is the size from which a part of a frame is referred to and not copied.
	uncopiedBytes = 64 << 10
	// directBytes is the size from which a frame is written past the page cache, through a
	// buffer of directBufferBytes. pageBytes is the largest page of the usual systems.
	directBytes       = 1 << 20
	directBufferBytes = 2 << 20
	pageBytes         = 64 << 10
	// gatherBytes stays in the processor's cache while the parts of a smaller frame pass through it.
	gatherBytes = 64 << 10
	// compressedBytes is the size from which a frame is compressed, in pieces of up to pieceBytes.
	// A piece stays plain unless it shrinks by one part in leastSaving, and so does a sample of a long one.
	compressedBytes = 1 << 10
	leastPieceBytes = 128
	sampleBytes     = 2 << 10
	pieceBytes      = 256 << 10
	leastSaving     = 16
	// onceBytes is the size from which syncing the history costs less than writing a record to the log as well.
	onceBytes = 32 << 10
	// keptBufferBytes bounds a buffer that is kept for the next record.
	keptBufferBytes = 4 << 20

	// journalBytes is the size at which the journal begins a new file. Files are deleted at checkpoints, so one
	// journalWeightShare-th of the transactions counts towards a generation.
	journalBytes       = 16 << 20
	journalWeightShare = 16
	// The log looks for quotes in the parts of an entry that have leastSourceBytes, by a word at each anchorBytes. It
	// finds nearly every payload that is three times as long as that.
	leastSourceBytes = 512
	anchorBytes      = 128
	leastQuoteBytes  = 128
	// A quote costs as much CPU as writing worthyQuoteBytes does. A block stops looking once its search has cost
	// quoteCreditBytes more than it has saved, and the next restingBlocks do not look. Nor do they if listing its
	// anchors, at anchorCostBytes each, has used up the rest.
	worthyQuoteBytes = 768
	anchorCostBytes  = 4
	quoteCreditBytes = 32 << 10
	restingBlocks    = 3

	// mergeFactor is how many times larger a file of keys becomes when it is merged. A larger one
	// writes each key fewer times, and leaves more files to look in.
	mergeFactor = 4

	// The reserve of disk is minReserveBytes and one reserveShare-th of the state, for compactions.
	minReserveBytes = 512 << 20
	reserveShare    = 16
	// A disk with under sweepReserves free is swept, sweepStretchBytes of the state at a time. A sweep leaves half of
	// the free space or one sweepFloorShare-th of the reserve, and then rests for sweepRests times as long as it took.
	sweepReserves     = 2
	sweepStretchBytes = 32 << 20
	sweepFloorShare   = 4
	sweepRests        = 3

	// The state's tables keep open one tableFileShare-th of the files that the process may.
	tableFileShare = 8
	mostOpenTables = 990

	// runBytes is the size at which the history begins a new file. It doubles with each runsOfOneSize that are kept,
	// or sooner if the process may not open descriptorsPerRun files for each of those.
	runBytes          = 16 << 20
	runsOfOneSize     = 16
	descriptorsPerRun = 128
	mostDoublings     = 16

	// A shared store keeps old log files up to one keptLogShare-th of its state's size, for a node that is put back.
	// For a sibling that lacks them, and during an export, it keeps as much as the state and siblingLogBytes more. A
	// node that is further behind than that does better to copy the state.
	keptLogShare    = 16
	maxKeptLogBytes = 4 << 30
	siblingLogBytes = 1 << 30

	// tableBytes keeps each table's bloom filter, which is read whole, near 100 KiB.
	tableBytes = 4 << 20
	// A checkpoint ends a table before each of up to maxStretches parts of the old state that it leaves alone.
	maxStretches    = 32
	minStretchBytes = 1 << 20
	// minRangeKeys are deleted as one range. Many short ranges would slow every read of their table.
	minRangeKeys = 32
	// tableBlockBytes is what one read of an old key takes from the disk.
	tableBlockBytes = 8 << 10
	// levelZeroThreshold makes Pebble compact after about eight checkpoints.
	levelZeroThreshold = 16
	// tableCacheBytes holds the filters and indexes of about 20 million keys.
	tableCacheBytes = 32 << 20
	// A memo grows with the tables, whose records take at least leastRecordBytes. It stops at a slot for each
	// memoShare bytes of a generation: 65,000, which hold 64 MiB at the very most.
	leastMemoSlots   = 1 << 10
	leastRecordBytes = 32
	memoShare        = 192
	maxMemoBytes     = 1 << 10
	// maxIdleCursors bounds the Pebble iterators that an epoch keeps for its next readers.
	maxIdleCursors = 4
)
