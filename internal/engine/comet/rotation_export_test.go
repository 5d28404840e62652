package comet

import (
	"crypto/ed25519"
	"encoding/json"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
)

// Pretend has a report claim one more key, with the proof that was made for some other holder.
func (p *Packet) Pretend(key ed25519.PrivateKey) {
	var r decide.Report
	must(0, json.Unmarshal(p.message().body, &r))
	r.Keys = append(r.Keys, []byte(bft.AddressOf(key.Public().(ed25519.PublicKey))))
	r.Proofs = append(r.Proofs, identity.ProvePossession(key, identity.PublicKey{}))
	p.setBody(must(json.Marshal(r)))
}
