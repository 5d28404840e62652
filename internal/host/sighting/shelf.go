package sighting

import (
	"bufio"
	"bytes"
	"context"
	"strings"

	"google.golang.org/protobuf/encoding/protodelim"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

// Each node also keeps its lists in its ledger's archive, as one object, so that a ledger which is restored from there
// is still a witness. shelfPrefix and the node's key make that object's name.
const shelfPrefix = "w"

// shelve writes the object after each change, until ctx ends.
func (b *Book) shelve(ctx context.Context) {
	name := shelfPrefix + identity.Public(b.config.Key).String()
	for wait := tellGap; ; wake.Sleep(ctx, wait) {
		select {
		case <-ctx.Done():
			return
		case <-b.unshelved:
		}
		var content bytes.Buffer
		for list := range b.lendable() {
			_, _ = protodelim.MarshalTo(&content, list) // It was read from such bytes.
		}
		// The nodes report an archive that fails.
		if content.Len() == 0 || b.config.Shelf.Put(ctx, name, content.Bytes()) == nil {
			wait = tellGap
		} else {
			wait = min(2*wait, longestRetry)
			wake.Raise(b.unshelved)
		}
	}
}

// Unshelve takes the lists that the ledger's nodes have left in an archive. It passes over what is damaged there.
func (b *Book) Unshelve(ctx context.Context, shelf archive.Recovery) error {
	objects, err := shelf.List(ctx, shelfPrefix, false)
	if err != nil {
		return err
	}
	for _, o := range objects {
		lender, err := identity.ParsePublicKey(strings.TrimPrefix(o.Name, shelfPrefix))
		if err != nil {
			continue
		}
		content, err := shelf.Get(ctx, o)
		if err != nil && !archive.IsLoss(err) {
			return err
		}
		for lists, list := bufio.NewReader(bytes.NewReader(content)), new(sightingv1.LendResponse); ; {
			if protodelim.UnmarshalFrom(lists, list) != nil {
				break
			} else if err := b.keepLent(lender, list); err != nil {
				return err
			}
		}
	}
	return nil
}
