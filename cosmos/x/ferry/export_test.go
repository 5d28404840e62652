package ferry

import sdk "github.com/cosmos/cosmos-sdk/types"

// Config lets a test make a second keeper of the same stores.
func (k *Keeper) Config() Config { return k.config }

// Overwrite lets a test set keys of the broker's state.
func (k *Keeper) Overwrite(ctx sdk.Context, values map[string][]byte) {
	(&brokerStore{state: k.state(ctx), written: values}).flush()
}
