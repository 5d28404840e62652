package gateway

import (
	"fmt"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// EndedIn is what ListCalls gives of one block of a ledger, whatever its time. The request names its service alone.
func EndedIn(
	ledger string, req *ferryv1.ListCallsRequest, block *ledgerv1.Block,
) (calls []*ferryv1.EndedCall, _ error) {
	p := &page{gateway: &gateway{name: ledger}, req: req, service: req.Service}
	p.peer, p.peerService, _ = strings.Cut(req.Peer, "/")
	for ended, err := range p.endedIn(block) {
		if err != nil {
			return nil, fmt.Errorf("events of block %d: %w", block.Height, err)
		}
		if call := p.pick(&ended); call != nil {
			call.Height, call.TimeUnixMs = block.Height, block.TimeUnixMs
			calls = append(calls, call)
		}
	}
	return calls, nil
}
