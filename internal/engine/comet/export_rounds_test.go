package comet

import (
	"encoding/json"

	"tidewater.example/ferry/internal/engine/comet/decide"
)

// Hurry makes a report say that its node has passed a far round of the next block.
func (p *Packet) Hurry() {
	var r decide.Report
	must(0, json.Unmarshal(p.message().body, &r))
	r.Passed = decide.Step{Height: r.Height + 1, Round: 1 << 20, Kind: decide.Passed}.Number()
	p.setBody(must(json.Marshal(r)))
}

// Round is that of a vote.
func (p *Packet) Round() int32 { return p.vote().Round }
