package sighting

import (
	"path/filepath"
	"testing"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// BenchmarkTell leaves an attestation of four validators with one node.
func BenchmarkTell(b *testing.B) {
	for _, link := range []string{"kept", "new"} {
		b.Run(link, func(b *testing.B) {
			config := ofCustoms(route.TrustRoot{}, "port")
			config.File = filepath.Join(b.TempDir(), "book")
			keeper, p := serve(b, Open(config, discard)), new(post)
			t := &teller{Book: Open(config, discard), replies: make(chan telling)}
			defer p.hangUp()
			for height := uint64(1); b.Loop(); height++ {
				latest := &sightingv1.Handover{Height: height, Attestation: make([]byte, 300)}
				t.list = listOf(nil, latest)
				t.send(b.Context(), keeper, p)
				must(b, (<-t.replies).err)
				if link == "new" {
					p.hangUp()
				}
			}
		})
	}
}
