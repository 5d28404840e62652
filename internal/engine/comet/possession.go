package comet

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
)

// reports reads those of one link, on its goroutine, so that a peer's signatures cost the driver nothing.
type reports struct {
	holder identity.PublicKey
	// keep is given the sound proofs whenever they change.
	keep func(holder identity.PublicKey, proofs [][]byte)
	// proofs are the last that were checked, and proven the addresses of the keys that they show the holder to have.
	proofs, proven [][]byte
}

// read returns a report with the addresses of the keys that it proves, or nil if it is malformed.
func (r *reports) read(body []byte) (_ *decide.Report, proven [][]byte) {
	heard := new(decide.Report)
	if json.Unmarshal(body, heard) != nil {
		return nil, nil
	}
	if !slices.EqualFunc(heard.Proofs, r.proofs, slices.Equal) {
		r.proofs, r.proven = heard.Proofs, nil
		var sound [][]byte
		for _, proof := range heard.Proofs {
			if len(proof) < ed25519.PublicKeySize {
				continue
			}
			key := proof[:ed25519.PublicKeySize]
			if identity.Possesses(r.holder, identity.PublicKey(key), [][]byte{proof}) {
				r.proven = append(r.proven, []byte(bft.AddressOf(key)))
				sound = append(sound, proof)
			}
		}
		r.keep(r.holder, sound)
	}
	return heard, r.proven
}
