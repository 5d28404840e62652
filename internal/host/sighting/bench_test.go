package sighting

import (
	"path/filepath"
	"testing"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/route"
)

// BenchmarkTell leaves an attestation of four validators with one node.
func BenchmarkTell(b *testing.B) {
	for _, link := range []string{"kept", "new"} {
		b.Run(link, func(b *testing.B) {
			config := ofCustoms(route.TrustRoot{}, "port")
			config.File = filepath.Join(b.TempDir(), "book")
			keeper := []ledger.Node{serve(b, Open(config, discard))}
			t := &teller{config: &config, links: map[ledger.Node]*rpc.Client{}}
			defer t.hangUp()
			for height := uint64(1); b.Loop(); height++ {
				latest := &sightingv1.Handover{Height: height, Attestation: make([]byte, 300)}
				must(b, t.tell(b.Context(), keeper, listOf(nil, latest)))
				if link == "new" {
					t.hangUp()
				}
			}
		})
	}
}
