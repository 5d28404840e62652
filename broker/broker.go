// Package broker is the state machine that every Ferry ledger runs, for any Go ledger to embed.
package broker

import "tidewater.example/ferry/internal/broker"

//nolint:revive // They are documented where they are declared.
type (
	Broker    = broker.Broker
	Config    = broker.Config
	Env       = broker.Env
	Block     = broker.Block
	Output    = broker.Output
	View      = broker.View
	Proposal  = broker.Proposal
	OwnKey    = broker.OwnKey
	Sealed    = broker.Sealed
	Segment   = broker.Segment
	Stats     = broker.Stats
	Run       = broker.Run
	Watcher   = broker.Watcher
	Allowance = broker.Allowance
)

// The state machine's constants.
const (
	Echo        = broker.Echo
	Worker      = broker.Worker
	NewestRules = broker.NewestRules
)

// The state machine's functions and errors.
var (
	New                 = broker.New
	ErrNoRoom           = broker.ErrNoRoom
	ErrOverRate         = broker.ErrOverRate
	ErrOutOfTurn        = broker.ErrOutOfTurn
	ErrUnknownSigner    = broker.ErrUnknownSigner
	ErrForgottenSession = broker.ErrForgottenSession
	ErrUnknownPeer      = broker.ErrUnknownPeer
	ErrFrozen           = broker.ErrFrozen
	ErrTooLarge         = broker.ErrTooLarge
)
