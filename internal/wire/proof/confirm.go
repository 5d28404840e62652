package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrDisowned means that a ledger has another block at a proof's height.
var ErrDisowned = errors.New("the ledger made no such block")

// Confirm asks a ledger whether it made the statement in an encoded route.Proof, and returns the time of that block.
func Confirm(ctx context.Context, source Ledger, height uint64, encoded []byte) (time.Time, error) {
	statement := route.ReadProof(new(codec.NewReader(encoded))).Statement
	// Asked for a block's proof alone, a node may leave out the time.
	block, _, err := proveClaim(ctx, source, height, func(made []byte) bool { return bytes.Equal(made, statement) },
		ledgerv1.Section_SECTION_NOTICES)
	if errors.Is(err, errNoStatement) {
		err = fmt.Errorf("%w: block %d of %s is another", ErrDisowned, height, source.Name())
	}
	return time.UnixMilli(block.GetTimeUnixMs()).UTC(), err
}
