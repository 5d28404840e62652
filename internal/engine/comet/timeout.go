package comet

import (
	"fmt"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// endRound fires the timeout that ends a round. CometBFT logs it like any other, precommits if it has not yet,
// and enters the next round. It ignores the timeout of a round that it has left.
func (m *machine) endRound(height int64, round int32) {
	m.give(func(*consensus.State) { schedule(m.ticker.ScheduleTimeout, endOfRound(height, round)) })
}

func endOfRound(height int64, round int32) consensus.WALMessage {
	timeout, err := consensus.WALFromProto(&cmtconsensus.WALMessage{Sum: &cmtconsensus.WALMessage_TimeoutInfo{
		TimeoutInfo: &cmtconsensus.TimeoutInfo{
			Height: height, Round: round, Step: uint32(cstypes.RoundStepPrecommitWait),
		},
	}})
	if err != nil {
		panic(fmt.Sprint("comet: a timeout does not decode: ", err))
	}
	return timeout
}

// schedule names the type of a timeout, which CometBFT does not export.
func schedule[Timeout any](on func(Timeout), timeout consensus.WALMessage) { on(timeout.(Timeout)) }

// lasting is a ticker that CometBFT cannot stop. It would do so before its loop has ended, and that loop would then
// wait for ever to schedule a timeout.
type lasting struct{ consensus.TimeoutTicker }

func (lasting) Stop() error { return nil }
