package sighting

import (
	"context"
	"crypto/ed25519"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/api/ferry/sighting/v1/sightingv1connect"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/route"
)

// Gateway is the source of what one of the ledger's own gateways shows.
const Gateway = "a gateway"

// Seen is the file that makes a gateway a witness of its own ledger. It is a list of the last few blocks in which the
// validators changed, and then the last block that did work.
type Seen string

// Note returns once a block is on the disk, if that did any work.
func (s Seen) Note(block *ledgerv1.Block) error {
	if !didWork(block) {
		return nil
	}
	return s.Begin(block)
}

// Begin is Note for the block from which a gateway starts, which stands for all before it.
func (s Seen) Begin(block *ledgerv1.Block) error {
	kept, room := readVersions(string(s))
	if len(block.GetAttestation()) == 0 || proto.Equal(lastOf(kept), handoverOf(block)) {
		return nil
	} else if kept == nil {
		if err := identity.MakeDirs(filepath.Dir(string(s)), 0o755); err != nil {
			return err
		}
	}
	rotations := kept.GetHandovers()[:max(0, len(kept.GetHandovers())-1)]
	if slices.ContainsFunc(block.GetStatements(), route.RotationTopic.Matches) {
		rotations = append(rotations[max(0, len(rotations)+1-keptRoots):], handoverOf(block))
	}
	encoded, err := proto.Marshal(listOf(rotations, handoverOf(block)))
	if err != nil {
		return err
	}
	return addVersion(string(s), encoded, room)
}

// Attestations returns those of the blocks, or nil if the file cannot be read.
func (s Seen) Attestations() (untrusted [][]byte) {
	for _, handover := range ReadList(string(s)).GetHandovers() {
		untrusted = append(untrusted, handover.GetAttestation())
	}
	return untrusted
}

// Show returns nil once enough nodes have weighed those blocks, and lack none that counts.
func (s Seen) Show(ctx context.Context, nodes []ledger.Node, enough int, key ed25519.PrivateKey) error {
	request := &sightingv1.ShowRequest{Attestations: s.Attestations()}
	if request.Attestations == nil {
		return nil
	}
	return askOwn(ctx, nodes, enough, key, func(ctx context.Context, to sightingv1connect.SightingServiceClient) error {
		_, err := to.Show(ctx, request)
		return err
	})
}
