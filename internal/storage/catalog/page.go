package catalog

import (
	"crypto/sha256"
	"errors"
	"math/bits"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

const pageDomain = "ferry/span/v1"

var errUnusedTopic = errors.New("the page has a topic of no block")

// Page has the lines of a span, with each topic once.
type Page struct {
	Span    uint64
	Leaves  []route.Hash
	Summary Summary
}

// Add takes the span's next line.
func (p *Page) Add(line Line) {
	p.Leaves = append(p.Leaves, line.Leaf)
	p.Summary.Add(line.TimeMs, line.Topics)
}

// Lines returns what Add has taken.
func (p *Page) Lines() []Line {
	lines := make([]Line, len(p.Leaves))
	for i, leaf := range p.Leaves {
		lines[i] = Line{Height: FirstOf(p.Span) + uint64(i), Leaf: leaf, TimeMs: p.Summary.TimesMs[i]}
	}
	for _, t := range p.Summary.topics() {
		for blocks := *p.Summary.Blocks[t]; blocks != 0; blocks &= blocks - 1 {
			line := &lines[bits.TrailingZeros64(blocks)]
			line.Topics = append(line.Topics, t)
		}
	}
	return lines
}

// Digest is what the state has of a whole page.
func (p *Page) Digest() route.Hash {
	var lines [][]byte
	for _, line := range p.Lines() {
		lines = append(lines, line.encode())
	}
	return digestOf(lines)
}

func digestOf(lines [][]byte) route.Hash {
	hash := sha256.New()
	hash.Write([]byte(pageDomain))
	for _, line := range lines {
		hash.Write(codec.AppendUints(nil, uint64(len(line))))
		hash.Write(line)
	}
	return route.Hash(hash.Sum(nil))
}

// Encode is for a whole page.
func (p *Page) Encode() (out []byte) {
	for _, leaf := range p.Leaves {
		out = append(out, leaf[:]...)
	}
	return p.Summary.AppendTo(out)
}

// DecodePage returns one that shares the memory of encoded. It refuses padding that the digest would not cover.
func DecodePage(span uint64, encoded []byte) (_ *Page, err error) {
	r, p := codec.NewReader(encoded), &Page{Span: span}
	for range SpanBlocks {
		p.Leaves = append(p.Leaves, r.Hash())
	}
	if p.Summary, err = DecodeSummary(r.Rest()); err != nil {
		return nil, err
	}
	for _, blocks := range p.Summary.Blocks {
		if *blocks == 0 {
			return nil, errUnusedTopic
		}
	}
	return p, nil
}
