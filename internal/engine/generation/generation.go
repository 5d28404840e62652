// Package generation names the history that a CometBFT ledger follows after a recovery.
//
// The same keys sign before and after a recovery, so a signature alone cannot tell the history that was chosen from one
// that was left. A generation does: it names the last block that is kept, its base.
//
// Invariants:
//   - Only an operator begins one, since that drops the validators' locks. Other nodes take it from their siblings.
//   - Nodes of two generations share no link, no vote and no copy.
//   - The block after the base states its generation, and every block from there on is dated after the last vouch.
//   - The zero generation changes no byte on a disk or on the wire.
//
// See journal/generations.md.
package generation

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// Topic is that of the statement in a generation's first block, whose value is the generation's name.
const Topic route.Topic = "ferry/generation/v1"

const nameFormat, lostFormat, lossySuffix, rehearsalSuffix = "%d-%d-%x-%d", "-%d", "-lossy", "-rehearsal"

// Generation is comparable. The zero value is that of a ledger which was never recovered.
type Generation struct {
	// Number counts the recoveries that its operator's machine knew of.
	Number uint64
	// Height and Commitment name the base. Both are zero if no block is kept.
	Height     uint64
	Commitment route.Hash
	// VouchedMs is the time of the last vouch, or zero. A restore disowns no attested block, so it leaves this alone.
	VouchedMs int64
	// Lossy says that the operator has given up any blocks after the base that only the archive or a gateway shows.
	Lossy bool
	// LostBeforeMs is later than every block that an earlier generation has given up, or is zero. It is the time of
	// the next one's base, which is the same on every machine.
	LostBeforeMs int64
	// Rehearsal says that the real ledger runs on elsewhere. Only another rehearsal follows it.
	Rehearsal bool
}

// String is the name that operators pass from machine to machine.
func (g Generation) String() string {
	if g.IsZero() {
		return "0"
	}
	name := fmt.Sprintf(nameFormat, g.Number, g.Height, g.Commitment[:], g.VouchedMs)
	if g.LostBeforeMs > 0 {
		name += fmt.Sprintf(lostFormat, g.LostBeforeMs)
	}
	if g.Lossy {
		name += lossySuffix
	}
	if g.Rehearsal {
		name += rehearsalSuffix
	}
	return name
}

// Parse reads a name.
func Parse(name string) (g Generation, _ error) {
	var commitment []byte
	// The result is checked below.
	_, _ = fmt.Sscanf(name, nameFormat+lostFormat, &g.Number, &g.Height, &commitment, &g.VouchedMs, &g.LostBeforeMs)
	copy(g.Commitment[:], commitment)
	g.Lossy, g.Rehearsal = strings.Contains(name, lossySuffix), strings.HasSuffix(name, rehearsalSuffix)
	if g.String() != name || min(g.VouchedMs, g.LostBeforeMs) < 0 {
		return Generation{}, fmt.Errorf("%.120q is not the name of a generation", name)
	}
	return g, nil
}

// MarshalText gives the name.
func (g Generation) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText is Parse.
func (g *Generation) UnmarshalText(name []byte) (err error) {
	*g, err = Parse(string(name))
	return err
}

// IsZero reports whether there has been no recovery.
func (g Generation) IsZero() bool { return g.Number == 0 }

// Compare puts generations in the order of their beginning. After one vouch, no restore goes back to a lower block.
func Compare(a, b Generation) int {
	return cmp.Or(cmp.Compare(a.VouchedMs, b.VouchedMs), cmp.Compare(a.Height, b.Height),
		cmp.Compare(a.Number, b.Number), compareFlags(a.Lossy, b.Lossy), cmp.Compare(a.LostBeforeMs, b.LostBeforeMs),
		compareFlags(a.Rehearsal, b.Rehearsal))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// Latest returns the last to begin, or zero of none.
func Latest(all ...Generation) Generation {
	return slices.MaxFunc(append([]Generation{{}}, all...), Compare)
}

// Settings mixes the generation into the hash of all else that a ledger's nodes must share.
func (g Generation) Settings(shared [32]byte) [32]byte {
	if g.IsZero() {
		return shared
	}
	return sha256.Sum256(append(shared[:], g.String()...))
}

// Inherits reports whether the block at a height is the base or an earlier one.
func (g Generation) Inherits(height uint64) bool { return !g.IsZero() && height <= g.Height }

// BeginsAt reports whether the block at a height is the generation's first.
func (g Generation) BeginsAt(height uint64) bool { return !g.IsZero() && height == g.Height+1 }

// Statement is the one by which the first block names its generation.
func (g Generation) Statement(network, ledger string) []byte {
	return route.Claim{
		Topic: Topic, Network: network, Ledger: ledger, Height: g.Height + 1, Value: []byte(g.String()),
	}.Statement()
}

// StatedIn returns the generation that a proved block begins, or zero.
func StatedIn(block *ledgerv1.Block) (g Generation) {
	if at := slices.IndexFunc(block.GetStatements(), Topic.Matches); at >= 0 {
		claim, _ := route.DecodeClaim(Topic, block.GetStatements()[at]) // It then names none.
		g, _ = Parse(string(claim.Value))
	}
	return g
}

// Check refuses a block in the place of the base, or of the first, that is not that block. So a chain in which every
// block passes is the generation's own, once it has reached the base.
func (g Generation) Check(network, ledger string, block *ledgerv1.Block) error {
	height, statements := block.GetHeight(), block.GetStatements()
	states := func(statement []byte) bool { return bytes.Equal(statement, g.Statement(network, ledger)) }
	if height > 0 && height == g.Height && route.Commit(statements).Root() != g.Commitment ||
		g.BeginsAt(height) && !slices.ContainsFunc(statements, states) {
		return fmt.Errorf("block %d is of another history than generation %s", height, g)
	}
	return nil
}
