package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/wire/codec"
)

func TestAnAbridgedTextComesBackWholeAndRepeatsNoPayload(t *testing.T) {
	stream := rand.NewChaCha8([32]byte{1})
	noise := func(size int) []byte {
		drawn := make([]byte, size)
		_, _ = stream.Read(drawn)
		return drawn
	}
	var batch, segment []byte
	for range 500 {
		payload := noise(5000)
		batch, segment = slices.Concat(batch, noise(30), payload), slices.Concat(segment, noise(20), payload)
	}
	sources := [][]byte{noise(100), nil, segment}
	for name, c := range map[string]struct {
		text [][]byte
		most int
	}{
		"empty":           {nil, 3},
		"shared":          {[][]byte{noise(3), batch}, len(batch) / 50},
		"after new bytes": {append(slices.Collect(slices.Chunk(noise(1<<20), 5000)), batch), 1<<20 + len(batch)/50},
		"sent thrice":     {[][]byte{batch, batch, batch}, 2*len(batch) + len(batch)/50},
	} {
		abridged := slices.Concat(Abridge(c.text, sources)...)
		text, err := Unabridge(abridged, slices.Concat(sources...))
		if err != nil || !bytes.Equal(text, slices.Concat(c.text...)) || len(abridged) > c.most {
			t.Errorf("%s: %d bytes come back as %d, with %v", name, len(abridged), len(text), err)
		}
	}
}

func TestAMalformedAbridgementIsRefused(t *testing.T) {
	for name, numbers := range map[string][]uint64{
		"nothing": {}, "no end": {0, 0, 4}, "past the sources": {0, 8, 4, 0, 0, 0}, "after the end": {0, 0, 0, 0},
		"more than the sources have": {0, 0, 10, 0, 0, 1, 0, 0, 0}, "an offset that wraps": {0, 1<<64 - 1, 2, 0, 0, 0},
	} {
		if text, err := Unabridge(codec.AppendUints(nil, numbers...), make([]byte, 10)); err == nil {
			t.Errorf("%s gives %d bytes", name, len(text))
		}
	}
}
