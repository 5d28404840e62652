package sighting

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protodelim"

	sightingv1 "tidewater.example/ferry/api/ferry/sighting/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

// Each node also keeps its lists in its ledger's archive, so that a ledger which is restored from there is still a
// witness. shelfPrefix and the node's key make the name of the object that they share.
const shelfPrefix = "w"

// sharedBytes bounds that object, which is written after every change. A list that finds no room gets one of its own,
// whose name goes on with the list's ledger and node.
const sharedBytes = mostListBytes + 1<<10

// shelve writes the objects after each change, until ctx ends.
func (b *Book) shelve(ctx context.Context) {
	s := &shelf{Recovery: *b.config.Shelf, name: shelfPrefix + identity.Public(b.config.Key).String()}
	retry := wake.Backoff{First: 2 * tellGap, Most: longestRetry}
	for wait := tellGap; ; wake.Sleep(ctx, wait) {
		select {
		case <-ctx.Done():
			return
		case <-b.unshelved:
		}
		if _, stateless := b.config.Incoming(); stateless != nil {
			// It may be a rehearsal's, which has yet to take its generation.
			wake.Raise(b.unshelved)
		} else if s.write(ctx, b.shelvable) == nil {
			wait = tellGap
			retry.Reset()
		} else { // The nodes report an archive that fails.
			wait = retry.Next()
			wake.Raise(b.unshelved)
		}
	}
}

// notePrefix and its author's key name one of the ledger's own notes there. Release 0.7.0 passes over such a name.
const notePrefix = "note-"

// shelvable adds to what is lendable the notes of the ledger's own nodes, since only those show that an order was
// overruled.
func (b *Book) shelvable(yield func(*sightingv1.LendResponse) bool) {
	for list := range b.lendable() {
		if !yield(list) {
			return
		}
	}
	own := b.config.Ledger
	for _, name := range b.listNames(own) {
		if author := authorOf(name); name == author+dismissalSuffix {
			list := ReadList(filepath.Join(b.listsOf(own), name))
			if !yield(&sightingv1.LendResponse{Ledger: own, Node: notePrefix + author, List: list}) {
				return
			}
		}
	}
}

// keepShelved keeps such a note apart from those that its author has left itself, since any node may have shelved it.
func (b *Book) keepShelved(lender identity.PublicKey, shelved *sightingv1.LendResponse) error {
	name, isNote := strings.CutPrefix(shelved.GetNode(), notePrefix)
	if !isNote {
		return b.keepLent(lender, shelved)
	}
	author, _ := identity.ParsePublicKey(name)
	if !slices.Contains(b.config.LedgersOf(author), b.config.Ledger) {
		return errUnlisted
	}
	return b.keepAs(b.config.Ledger, author.String()+dismissalSuffix+".shelved", shelved.GetList())
}

// shelf is one node's objects.
type shelf struct {
	archive.Recovery
	name string
	// apart has the objects of single lists, each with a digest of what this process last wrote there, and for whom.
	apart map[string][sha256.Size]byte
}

// write puts a list in its new place before it takes it from the old.
func (s *shelf) write(ctx context.Context, lists iter.Seq[*sightingv1.LendResponse]) error {
	if err := s.survey(ctx); err != nil {
		return err
	}
	var shared []byte
	unused := maps.Clone(s.apart)
	for list := range lists {
		var encoded bytes.Buffer
		_, _ = protodelim.MarshalTo(&encoded, list) // It was read from such bytes.
		if len(shared)+encoded.Len() <= sharedBytes {
			shared = append(shared, encoded.Bytes()...)
			continue
		}
		name := s.name + "." + list.GetLedger() + "." + list.GetNode()
		delete(unused, name)
		if err := s.putApart(ctx, name, encoded.Bytes()); err != nil {
			return err
		}
	}
	if len(shared) == 0 {
		return nil
	} else if err := s.Put(ctx, s.name, shared); err != nil {
		return err
	}
	for name := range unused {
		if s.Remove(ctx, name) == nil { // A bucket may forbid that, which must not slow the writes.
			delete(s.apart, name)
		} else {
			s.apart[name] = [sha256.Size]byte{}
		}
	}
	return nil
}

// survey finds what earlier processes have left, once.
func (s *shelf) survey(ctx context.Context) error {
	if s.apart != nil {
		return nil
	}
	objects, err := s.List(ctx, s.name+".", false)
	if err != nil {
		return err
	}
	s.apart = map[string][sha256.Size]byte{}
	for _, o := range objects {
		s.apart[o.Name] = [sha256.Size]byte{}
	}
	return nil
}

func (s *shelf) putApart(ctx context.Context, name string, content []byte) error {
	digest := sha256.Sum256(append([]byte(s.Readers()), content...))
	if s.apart[name] == digest {
		return nil
	}
	err := s.Put(ctx, name, content)
	if err == nil {
		s.apart[name] = digest
	}
	return err
}

// Unshelve takes the lists that the ledger's nodes have left in an archive. It passes over what is damaged there.
func (b *Book) Unshelve(ctx context.Context, shelf archive.Recovery) error {
	objects, err := shelf.List(ctx, shelfPrefix, false)
	if err != nil {
		return err
	}
	for _, o := range objects {
		key, _, _ := strings.Cut(strings.TrimPrefix(o.Name, shelfPrefix), ".")
		lender, err := identity.ParsePublicKey(key)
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
			} else if err := b.keepShelved(lender, list); err != nil && !errors.Is(err, errUnlisted) {
				return err
			}
		}
	}
	return nil
}
