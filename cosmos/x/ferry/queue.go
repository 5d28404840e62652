package ferry

import (
	"iter"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

// The transient store's keys, beside those of broker.View.Admit.
const (
	// These are lists, in the order in which the block runs them.
	proofList = "p/" // deliveries, announcements and members' records
	callList  = "c/" // other modules' calls
	batchList = "b/"

	admittedPrefix = "m/" // hash of a message that the ante handler took
	proposalKey    = "proposal"
	liftKey        = "lift"
	endedKey       = "ended"
	lastTimeKey    = "time" // of the ledger's last block
	stepsKey       = "steps"
	bytesKey       = "bytes"
)

// queue is what waits for the end of the block. In CheckTx it is what waits in the mempool.
type queue struct{ state }

func (k *Keeper) queue(ctx sdk.Context) queue {
	return queue{state{ctx.MultiStore().GetKVStore(k.config.Transient)}}
}

func (q queue) number(key string) uint64 { return sdk.BigEndianToUint64(q.Get([]byte(key))) }

func (q queue) setNumber(key string, number uint64) {
	q.Set([]byte(key), sdk.Uint64ToBigEndian(number))
}

func (q queue) push(list string, item []byte) {
	length := q.number(list)
	q.Set(numbered(list, length), item)
	q.setNumber(list, length+1)
}

func (q queue) items(list string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range q.number(list) {
			if !yield(q.Get(numbered(list, i))) {
				return
			}
		}
	}
}

// reserve takes room in the block. Operations get half of its steps, since queued work has a claim on the
// rest (R9). So what is admitted also runs, and nobody pays for a transaction that a block turns away.
func (q queue) reserve(params *modulev1.Params, operations, size int) error {
	steps, bytes := q.number(stepsKey)+uint64(operations), q.number(bytesKey)+uint64(size)
	if steps > uint64(params.BlockSteps/2) || bytes > uint64(params.BlockBytes) {
		return ErrFull
	}
	q.setNumber(stepsKey, steps)
	q.setNumber(bytesKey, bytes)
	return nil
}
