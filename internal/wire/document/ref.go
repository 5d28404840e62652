// Package document is the format of the documents that go with calls, and of what blocks say of them.
//
// A block has only a document's ID and size. The ID is the hash of its manifest, which has a salt and the hash of each
// part. So any part can be checked alone, and once the manifest is erased no guess at the content can be confirmed.
// See journal/documents.md.
package document

import (
	"encoding/hex"
	"fmt"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

// Rules is the first version of the rules that has documents.
const Rules = 7

// NoRoom follows the ID in the hold of a call whose documents wait for others of its peer's.
const NoRoom = "no_room"

// ID names a document on every ledger.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID reads what String gave.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, fmt.Errorf("%.80q is not a document's ID, which has 64 hexadecimal digits", text)
	}
	return ID(decoded), nil
}

// Ref is what a block has of a document. In an operation, a Size of zero says that the gateway did not find it.
type Ref struct {
	ID   ID
	Size uint64
}

// Refs are the attachments of one call, leg or result.
type Refs []Ref

// ParseRefs returns references with no sizes.
func ParseRefs[T any](attachments []T, id func(T) string) (refs Refs, err error) {
	if len(attachments) > limit.Attachments {
		return nil, fmt.Errorf("%d attachments is over the limit of %d", len(attachments), limit.Attachments)
	}
	for _, attachment := range attachments {
		parsed, err := ParseID(id(attachment))
		if err != nil {
			return nil, err
		}
		if refs.Has(parsed) {
			return nil, fmt.Errorf("document %s is attached twice", parsed)
		}
		refs = append(refs, Ref{ID: parsed})
	}
	return refs, nil
}

// Has reports whether a document is among them.
func (refs Refs) Has(id ID) bool {
	return slices.ContainsFunc(refs, func(ref Ref) bool { return ref.ID == id })
}

// Append encodes the references.
func (refs Refs) Append(out []byte) []byte {
	out = codec.AppendUints(out, uint64(len(refs)))
	for _, ref := range refs {
		out = codec.AppendUints(append(out, ref.ID[:]...), ref.Size)
	}
	return out
}

// MaxSize bounds what Append adds.
func (refs Refs) MaxSize() int { return 1 + len(refs)*(len(ID{})+5) }

// ReadRefs decodes what Append wrote. It fails if a document comes twice.
func ReadRefs(r *codec.Reader) (refs Refs) {
	for range r.UpTo(limit.Attachments) {
		ref := Ref{r.Hash(), r.UpTo(limit.DocumentBytes)}
		if refs.Has(ref.ID) {
			r.Fail()
		}
		refs = append(refs, ref)
	}
	return refs
}

// Attachments are the references as a contract sees them.
func (refs Refs) Attachments() (attachments []contract.Attachment) {
	for _, ref := range refs {
		attachments = append(attachments, contract.Attachment{ID: ref.ID.String(), Size: int64(ref.Size)})
	}
	return attachments
}

// Status is the references as the API shows them.
func (refs Refs) Status() (attachments []*ferryv1.Attachment) {
	for _, ref := range refs {
		attachments = append(attachments, &ferryv1.Attachment{Id: ref.ID.String(), Size: ref.Size})
	}
	return attachments
}

// Lists has the references of each leg of a deal, each vote of a ballot, or of one call or result alone. It is nil if
// there are none at all.
type Lists []Refs

// ListsOf returns nil unless some list has a reference.
func ListsOf(lists ...Refs) Lists {
	if !slices.ContainsFunc(lists, func(refs Refs) bool { return len(refs) > 0 }) {
		return nil
	}
	return slices.Clone(lists)
}

// At returns nil for a position that has no list.
func (l Lists) At(position int) Refs {
	if position >= len(l) {
		return nil
	}
	return l[position]
}

// Append encodes the lists.
func (l Lists) Append(out []byte) []byte {
	out = codec.AppendUints(out, uint64(len(l)))
	for _, refs := range l {
		out = refs.Append(out)
	}
	return out
}

// MaxSize bounds what Append adds, with a byte to spare.
func (l Lists) MaxSize() (size int) {
	for _, refs := range l {
		size += 2 + refs.MaxSize()
	}
	return size
}

// mostLists holds a ballot's votes, and so a deal's legs.
const mostLists = 16

// ReadLists decodes what Append wrote. It fails on lists that are all empty.
func ReadLists(r *codec.Reader) (l Lists) {
	for range r.UpTo(mostLists) {
		l = append(l, ReadRefs(r))
	}
	if l != nil && ListsOf(l...) == nil {
		r.Fail()
	}
	return l
}
