package ferry

import (
	"fmt"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"google.golang.org/protobuf/proto"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// atLedgerTime gives a context the ledger's time, which never falls (R11). The chain's does: the first block after an
// export has the time of the genesis.
func (k *Keeper) atLedgerTime(ctx sdk.Context) sdk.Context {
	q := k.queue(ctx)
	lastMs := int64(q.number(lastTimeKey))
	if lastMs == 0 {
		lastMs = k.state(ctx).lastTimeMs()
		q.setNumber(lastTimeKey, uint64(lastMs))
	}
	if ctx.BlockTime().UnixMilli() < lastMs {
		return ctx.WithBlockTime(time.UnixMilli(lastMs))
	}
	return ctx
}

// lastTimeMs reads the whole of the last record. It is zero until the chain is a ledger.
func (s state) lastTimeMs() int64 {
	var kept modulev1.Block
	var record chain.Block
	if blocks := s.head().Blocks; blocks > 0 {
		s.load(numbered(blockPrefix, blocks-1), &kept)
	}
	if err := proto.Unmarshal(kept.Record, &record); err != nil {
		panic(fmt.Errorf("ferry: the last block's record: %w", err))
	}
	return record.GetTimeUnixMs()
}
