package ferry

import (
	"sync"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
)

// secondChanceBlocks is how long a proposer may try again what a block has turned down, since it may only have come too
// early. By then its adapter has offered it afresh.
const secondChanceBlocks = 6

// turnedDown has the transactions that the module refused in recent blocks. CometBFT drops those from its mempool and
// never rechecks them, so the app's would keep them for good on a node that does not propose.
type turnedDown struct {
	pool func() mempool.Mempool

	// An app may run a block's transactions side by side.
	mu       sync.Mutex
	byHeight map[int64][]sdk.Tx
}

func (t *turnedDown) note(ctx sdk.Context, tx sdk.Tx) {
	if ctx.ExecMode() != sdk.ExecModeFinalize || t.pool().CountTx() == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byHeight[ctx.BlockHeight()] = append(t.byHeight[ctx.BlockHeight()], tx)
}

// evict is for the end of each block.
func (t *turnedDown) evict(ctx sdk.Context) {
	t.mu.Lock()
	defer t.mu.Unlock()
	height := ctx.BlockHeight() - secondChanceBlocks
	for _, tx := range t.byHeight[height] {
		// Each node's mempool is its own, so the block must not depend on the answer. Most often it has gone already.
		_ = t.pool().Remove(tx)
	}
	delete(t.byHeight, height)
}
