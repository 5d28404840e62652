package offsite

import (
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// surveyed has the sound manifests that a validator has lately read. Each holds a whole block, and a busy ledger's
// surveys meet each one about six times. A listing still shows at once which are gone. See journal/surveys.md.
type surveyed struct {
	mu    sync.Mutex
	known map[archive.Object]datedManifest
}

type datedManifest struct {
	manifest
	read  time.Time
	bytes int
}

// mostSurveyedBytes bounds them all, since any node can write manifests. Each counts as leastSurveyedBytes at least.
const mostSurveyedBytes, leastSurveyedBytes = 16 << 20, 16 << 10

// get is getManifest, but the record has only what its attestation covers.
func (s *surveyed) get(ctx context.Context, f folder, o archive.Object, height uint64) (manifest, error) {
	s.mu.Lock()
	known, has := s.known[o]
	s.mu.Unlock()
	if has {
		return known.manifest, nil
	}
	m, err := f.getManifest(ctx, o, height)
	if err != nil {
		return m, err
	}
	m.record = &ledgerv1.Block{Height: height, Statements: m.record.Statements, Attestation: m.record.Attestation}
	room, bytes := mostSurveyedBytes, max(proto.Size(m.record)+len(m.keys)*len(route.Hash{}), leastSurveyedBytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, known := range s.known {
		room -= known.bytes
	}
	if bytes <= room {
		s.known[o] = datedManifest{m, time.Now(), bytes}
	}
	return m, nil
}

// forgetBefore has manifests read again, so that damage to one is found.
func (s *surveyed) forgetBefore(limit time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.known, func(_ archive.Object, m datedManifest) bool { return m.read.Before(limit) })
}
