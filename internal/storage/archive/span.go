package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
)

const (
	nameDomain     = "ferry/span-name/v1"
	partFormat     = "%012d-%012d.blocks"
	manifestSuffix = ".manifest"
)

// Span is a span's place in an archive. It is safe for concurrent use.
type Span struct {
	archive *Archive
	first   uint64
	key     [keyBytes]byte
	// prefix starts the name of each of its objects.
	prefix string
}

// Span does no I/O. The key is that of the span's entry in the catalog.
func (a *Archive) Span(span uint64, key [keyBytes]byte) Span {
	first, id := catalog.FirstOf(span), sha256.Sum256(append([]byte(nameDomain), key[:]...))
	return Span{a, first, key, fmt.Sprintf("%s.%x.", a.place(first), id[:16])}
}

func (s Span) partName(first, last uint64) string {
	return s.prefix + fmt.Sprintf(partFormat, first, last)
}

// manifestName differs for each list of nodes, so that a new node overwrites nothing that the others can open.
func (s Span) manifestName(to *readers) string { return s.prefix + to.name + manifestSuffix }

// Copy is the objects that a span had when they were listed. It is safe for concurrent use.
type Copy struct {
	Span
	parts     []part
	manifests []object
	cache     partCache
}

// List finds the span's objects. With versions, those include what has been overwritten or deleted.
func (s Span) List(ctx context.Context, versions bool) (*Copy, error) {
	objects, err := s.archive.list(ctx, s.prefix, versions)
	return s.among(objects), err
}

func (s Span) among(objects []object) *Copy {
	c := &Copy{Span: s}
	for _, o := range objects {
		rest, own := strings.CutPrefix(o.name, s.prefix)
		p := part{object: o}
		_, _ = fmt.Sscanf(rest, partFormat, &p.first, &p.last) // The comparison refuses what this cannot read.
		switch {
		case o.name == s.partName(p.first, p.last) && s.first <= p.first && p.last < s.first+catalog.SpanBlocks:
			c.parts = append(c.parts, p)
		case own && strings.HasSuffix(rest, manifestSuffix):
			c.manifests = append(c.manifests, o)
		}
	}
	return c
}

// IsEmpty reports whether it has no part.
func (c *Copy) IsEmpty() bool { return len(c.parts) == 0 }

// Blocks yields a block from each part that should have it, or why not. With no such part it yields ErrMissing.
func (c *Copy) Blocks(ctx context.Context, height uint64) iter.Seq2[*ledgerv1.Block, error] {
	return func(yield func(*ledgerv1.Block, error) bool) {
		found := false
		for _, p := range c.parts {
			if p.first <= height && height <= p.last {
				if found = true; !yield(c.cache.block(ctx, c.archive, p, c.key[:], height, nil)) {
					return
				}
			}
		}
		if !found {
			yield(nil, objectError(c.prefix+"*.blocks", ErrMissing))
		}
	}
}

// Pages yields the page in each manifest, or why not.
func (c *Copy) Pages(ctx context.Context) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, o := range c.manifests {
			page, _, err := c.readManifest(ctx, o)
			if !yield(page, err) {
				return
			}
		}
	}
}

// readManifest also reports whether the manifest would give this node the span's key.
func (s Span) readManifest(ctx context.Context, o object) (page []byte, opens bool, err error) {
	content, err := getManifest(ctx, s.archive.bucket, o)
	sealed, key, _ := s.archive.unwrap(content)
	if err == nil {
		page, err = unseal(s.key[:], o.name, sealed)
	}
	if err != nil {
		return nil, false, objectError(o.name, err)
	}
	return page, slices.Equal(key, s.key[:]), nil
}

// HasManifest reports whether the manifest for the present nodes has a page, and gives this node the span's key.
func (s Span) HasManifest(ctx context.Context, page []byte) (bool, error) {
	found, opens, err := s.readManifest(ctx, object{name: s.manifestName(s.archive.presentReaders())})
	if IsLoss(err) {
		return false, nil
	}
	return opens && slices.Equal(found, page), err
}

// ListsManifest reports whether there was a manifest for the present nodes, which may be damaged.
func (c *Copy) ListsManifest() bool {
	name := c.manifestName(c.archive.presentReaders())
	return slices.ContainsFunc(c.manifests, func(o object) bool { return o.name == name })
}

// Copies yields each copy of a span whose key a manifest gives to this node, so it needs no state. They may be of any
// history. A manifest that does not open comes as ErrDamaged, unless another does.
func (a *Archive) Copies(ctx context.Context, span uint64, versions bool) iter.Seq2[*Copy, error] {
	return func(yield func(*Copy, error) bool) {
		prefix := a.place(catalog.FirstOf(span)) + "."
		objects, failure := a.list(ctx, prefix, versions)
		opened := map[string]bool{}
		for _, o := range objects {
			id, rest, _ := strings.Cut(strings.TrimPrefix(o.name, prefix), ".")
			if opened[id] || !strings.HasSuffix(rest, manifestSuffix) {
				continue
			}
			content, err := getManifest(ctx, a.bucket, o)
			if err != nil && !IsLoss(err) {
				yield(nil, objectError(o.name, err))
				return
			}
			_, key, _ := a.unwrap(content)
			if len(key) != keyBytes || !strings.HasPrefix(o.name, a.Span(span, [keyBytes]byte(key)).prefix) {
				failure = objectError(o.name, ErrDamaged)
			} else if opened[id] = true; !yield(a.Span(span, [keyBytes]byte(key)).among(objects), nil) {
				return
			}
		}
		if len(opened) == 0 && failure != nil {
			yield(nil, failure)
		}
	}
}
