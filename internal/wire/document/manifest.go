package document

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
)

const (
	// PartBytes is the size of each part but the last. A part is stored, sent and checked as one.
	PartBytes = 1 << 20
	// LabelBytes bounds a document's name, and its media type.
	LabelBytes = 255

	saltDomain = "ferry/document-salt/v1"
	partDomain = "ferry/document-part/v1"
	idDomain   = "ferry/document/v1"
)

// Hash is a SHA-256.
type Hash = [32]byte

func hashOf(domain string, parts ...[]byte) Hash {
	hash := sha256.New()
	hash.Write([]byte(domain))
	for _, part := range parts {
		hash.Write(part)
	}
	return Hash(hash.Sum(nil))
}

// Label is what a document's uploader says of it. The ID covers it, and no block has it.
type Label struct {
	Nonce           Hash
	Name, MediaType string
}

// Validate checks the name and the media type.
func (l *Label) Validate() error {
	if len(l.Name) > LabelBytes || len(l.MediaType) > LabelBytes || !utf8.ValidString(l.Name) ||
		!utf8.ValidString(l.MediaType) {
		return fmt.Errorf("a document's name and media type each have at most %d bytes of UTF-8", LabelBytes)
	}
	return nil
}

func (l *Label) append(out []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(out, l.Nonce[:]...), l.Name), l.MediaType)
}

// Salt is all that it takes, beside the content, to compute an ID.
type Salt Hash

// Salt hides the label too.
func (l *Label) Salt() Salt { return hashOf(saltDomain, l.append(nil)) }

// OfPart is a part's entry in its manifest.
func (s Salt) OfPart(part []byte) Hash { return hashOf(partDomain, s[:], part) }

func (s Salt) id(size uint64, parts []Hash) ID {
	input := codec.AppendUints(s[:], size)
	for _, part := range parts {
		input = append(input, part[:]...)
	}
	return hashOf(idDomain, input)
}

// Identify returns the ID that some content has under the salt.
func (s Salt) Identify(content io.Reader) (ID, error) {
	var parts []Hash
	size, buffer := uint64(0), make([]byte, PartBytes)
	for {
		n, err := io.ReadFull(content, buffer)
		if n > 0 {
			parts, size = append(parts, s.OfPart(buffer[:n])), size+uint64(n)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return s.id(size, parts), nil
		} else if err != nil {
			return ID{}, err
		}
	}
}

// Manifest is kept and erased with its document's parts.
type Manifest struct {
	Label
	Size  uint64
	Parts []Hash
}

// MaxManifestBytes bounds one's encoding.
const MaxManifestBytes = 1<<10 + limit.DocumentBytes/PartBytes*len(Hash{})

// ID names the document.
func (m *Manifest) ID() ID { return m.Salt().id(m.Size, m.Parts) }

// PartSize is that of the part at a position.
func (m *Manifest) PartSize(position int) int {
	return int(min(PartBytes, m.Size-uint64(position)*PartBytes))
}

// Has reports whether some bytes are the part at a position.
func (m *Manifest) Has(position int, part []byte) bool {
	return len(part) == m.PartSize(position) && m.Salt().OfPart(part) == m.Parts[position]
}

// Append encodes the manifest.
func (m *Manifest) Append(out []byte) []byte {
	out = codec.AppendUints(m.append(out), m.Size)
	for _, part := range m.Parts {
		out = append(out, part[:]...)
	}
	return out
}

// DecodeManifest returns a manifest only if it is that of the document with this ID.
func DecodeManifest(encoded []byte, id ID) (*Manifest, error) {
	r := codec.NewReader(encoded)
	m := &Manifest{Label: Label{r.Hash(), string(r.Bytes()), string(r.Bytes())}, Size: r.UpTo(limit.DocumentBytes)}
	for range (m.Size + PartBytes - 1) / PartBytes {
		m.Parts = append(m.Parts, r.Hash())
	}
	if r.Done() != nil || m.Size == 0 || m.Validate() != nil || m.ID() != id {
		return nil, fmt.Errorf("the manifest is not that of document %s", id)
	}
	return m, nil
}
