package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrDisowned means that a ledger has another block at a proof's height.
var ErrDisowned = errors.New("the ledger made no such block")

// Confirm asks a ledger whether it made the statement in a verified Proof's Outcomes or Verdicts.
func Confirm(ctx context.Context, source Ledger, height uint64, encoded []byte) error {
	statement := route.ReadProof(new(codec.NewReader(encoded))).Statement
	_, _, err := proveClaim(ctx, source, height, func(made []byte) bool { return bytes.Equal(made, statement) })
	if errors.Is(err, errNoStatement) {
		return fmt.Errorf("%w: block %d of %s is another", ErrDisowned, height, source.Name())
	}
	return err
}
