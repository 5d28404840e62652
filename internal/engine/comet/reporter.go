package comet

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/cometbft/cometbft/p2p"
	gogotypes "github.com/cosmos/gogoproto/types"
)

// reportChannel is clear of CometBFT's own channels, which end at 0x61.
const (
	reportChannel  = 0x70
	maxReportBytes = 1 << 20
)

// reporter exchanges reports with the other nodes, for the signer.
type reporter struct {
	p2p.BaseReactor
	signer   *signer
	sessions sessions[signal]
	// replayed is closed when consensus has replayed its log, and so holds all the votes that it ever saw.
	replayed <-chan struct{}
	// withVotes is a report with the votes and proposals that consensus holds.
	withVotes func(report) report
}

func (r *reporter) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{
		ID: reportChannel, Priority: 6, SendQueueCapacity: 4, RecvMessageCapacity: maxReportBytes, MessageType: &gogotypes.BytesValue{},
	}}
}

func (r *reporter) AddPeer(peer p2p.Peer) {
	due := newSignal()
	r.sessions.start(peer, due, func(ctx context.Context) {
		select {
		case <-r.replayed:
		case <-ctx.Done():
			return
		}
		for next := r.withVotes(r.signer.report()); ; next = r.signer.report() {
			encoded, err := json.Marshal(next)
			if err != nil {
				panic(err) // every field has a type that marshals
			}
			if !peer.Send(p2p.Envelope{ChannelID: reportChannel, Message: &gogotypes.BytesValue{Value: encoded}}) {
				// A later report must not pass for the first.
				r.Switch.StopPeerForError(peer, "it takes no reports")
				return
			}
			select {
			case <-due:
			case <-ctx.Done():
				return
			}
		}
	})
}

func (r *reporter) RemovePeer(peer p2p.Peer, _ any) { r.signer.lose(string(peer.ID())) }

func (r *reporter) Receive(envelope p2p.Envelope) {
	var heard report
	if err := json.Unmarshal(envelope.Message.(*gogotypes.BytesValue).Value, &heard); err != nil {
		r.Switch.StopPeerForError(envelope.Src, fmt.Errorf("malformed report: %w", err))
		return
	}
	if envelope.Src.IsRunning() {
		r.signer.hear(string(envelope.Src.ID()), heard)
	}
}

// announce sends every peer a fresh report.
func (r *reporter) announce() { r.sessions.each(signal.raise) }
