package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/codec"
)

// oldManifestName is what follows a span's place. One name was for whichever node came first, and one for each node.
var oldManifestName = regexp.MustCompile(`^(\.\d+)?\.manifest$`)

// OldManifest lists the parts of a span that was archived before rules 5. It is a secret, since it has their key.
type OldManifest struct {
	first uint64
	parts []oldPart
	// key is empty if the span is under the shared key.
	key []byte
	// Note is the span's summary. One with a hole has none.
	Note []byte
	// Own says that it was read from the archive, where this node or a holder of the shared secret had written it.
	Own   bool
	cache partCache
}

type oldPart struct {
	blocks uint64
	// digest is that of the object, after encryption.
	digest [sha256.Size]byte
}

// DecodeOldManifest returns a manifest that shares the memory of encoded. It has the shared key if it brought none.
func (a *Archive) DecodeOldManifest(span uint64, encoded []byte) (*OldManifest, error) {
	r := codec.NewReader(encoded)
	m := &OldManifest{first: r.Uint(), key: a.shared}
	if m.first == 0 {
		m.key, m.first = r.Take(keyBytes), r.Uint()
	}
	m.Note = r.Bytes()
	left := uint64(catalog.SpanBlocks)
	for r.Len() > 0 && left > 0 {
		p := oldPart{r.UpTo(left), r.Hash()}
		if p.blocks == 0 {
			r.Fail()
		}
		m.parts, left = append(m.parts, p), left-p.blocks
	}
	if r.Done() != nil || m.first != catalog.FirstOf(span) || left > 0 {
		return nil, ErrDamaged
	}
	return m, nil
}

// Encode is reversed by DecodeOldManifest. A key comes first, after a zero, which is no height.
func (m *OldManifest) Encode() (out []byte) {
	if len(m.key) > 0 {
		out = append([]byte{0}, m.key...)
	}
	out = codec.AppendBytes(codec.AppendUints(out, m.first), m.Note)
	for _, p := range m.parts {
		out = append(codec.AppendUints(out, p.blocks), p.digest[:]...)
	}
	return out
}

// SameParts reports whether two manifests read the same objects with the same key.
func (m *OldManifest) SameParts(other *OldManifest) bool {
	return slices.Equal(m.parts, other.parts) && bytes.Equal(m.key, other.key)
}

// OldBlock reads one of a manifest's blocks, and checks it against the manifest. With versions, it looks among those if
// the object has been overwritten or deleted.
func (a *Archive) OldBlock(ctx context.Context, m *OldManifest, height uint64, versions bool) (*ledgerv1.Block, error) {
	first, at := m.first, 0
	for ; first+m.parts[at].blocks <= height; at++ {
		first += m.parts[at].blocks
	}
	old := m.parts[at]
	name := fmt.Sprintf("%s-%x.blocks", a.place(first), old.digest[:16])
	read := func(o object) (*ledgerv1.Block, error) {
		return m.cache.block(ctx, a, part{o, first, first + old.blocks - 1}, m.key, height,
			func(sealed []byte) bool { return sha256.Sum256(sealed) == old.digest })
	}
	isSettled := func(err error) bool { return !IsLoss(err) || errors.Is(err, ErrHole) }
	block, loss := read(object{name: name})
	if !versions || isSettled(loss) {
		return block, loss
	}
	kept, err := a.list(ctx, name, true)
	for _, o := range kept {
		if block, err := read(o); isSettled(err) {
			return block, err
		}
	}
	return nil, cmp.Or(err, loss)
}

// OldManifests yields those that the archive has for a span, none of which need be true. One that does not open comes
// as ErrDamaged.
func (a *Archive) OldManifests(ctx context.Context, span uint64, versions bool) iter.Seq2[*OldManifest, error] {
	return func(yield func(*OldManifest, error) bool) {
		place := a.place(catalog.FirstOf(span))
		objects, err := a.list(ctx, place+".", versions)
		if err != nil {
			yield(nil, err)
		}
		for _, o := range objects {
			if !oldManifestName.MatchString(strings.TrimPrefix(o.name, place)) {
				continue
			}
			m, err := a.oldManifest(ctx, span, o)
			if err != nil {
				err = objectError(o.name, err)
			}
			if !yield(m, err) {
				return
			}
		}
	}
}

func (a *Archive) oldManifest(ctx context.Context, span uint64, o object) (*OldManifest, error) {
	sealed, err := get(ctx, a.bucket, o, mostObjectBytes)
	if err != nil {
		return nil, err
	}
	key, writer := a.shared, a.self
	if bytes.HasPrefix(sealed, []byte(wrappedLine)) {
		sealed, key, writer = a.unwrap(sealed)
	}
	content, err := unseal(key, o.name, sealed)
	if err != nil {
		return nil, err
	}
	m, err := a.DecodeOldManifest(span, content)
	if err == nil {
		m.Own = writer == a.self
	}
	return m, err
}
