package comet

import (
	"encoding/json"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/codec"
)

// ClaimKey has a report claim a validator's key, with no proof.
func (p *Packet) ClaimKey(key identity.PublicKey) {
	var r decide.Report
	must(0, json.Unmarshal(p.message().body, &r))
	r.Keys = append(r.Keys, []byte(bft.AddressOf(key[:])))
	p.setBody(must(json.Marshal(r)))
}

// AskFor returns a message that asks for a height.
func AskFor(height uint64) []byte { return codec.AppendUints([]byte{askMessage}, height) }
