package ferry

import errorsmod "cosmossdk.io/errors"

// The module's refusals. Their codes are part of its interface.
var (
	ErrNotJoined = errorsmod.Register(ModuleName, 2, "this chain has not joined a Ferry network")
	ErrInvalid   = errorsmod.Register(ModuleName, 3, "invalid")
	ErrDuplicate = errorsmod.Register(ModuleName, 4, "the ledger has that already")
	ErrGap       = errorsmod.Register(ModuleName, 5, "something before it is missing")
	ErrFull      = errorsmod.Register(ModuleName, 6, "the block is full")
	ErrFrozen    = errorsmod.Register(ModuleName, 7, "the peer is frozen")
)
