package trade

import (
	"cmp"
	"encoding/json"
	"errors"

	"github.com/go-json-experiment/json/jsontext"

	"tidewater.example/ferry/contract"
)

// checkExact refuses the JSON that encoding/json mends unasked, and by which two shipments could get one name.
func checkExact(payload []byte) error {
	if json.Valid(payload) && !jsontext.Value(payload).IsValid() {
		return errors.New("decoding would alter the payload: it has bad UTF-8, half a surrogate or a repeated field")
	}
	return nil
}

// exact puts checkExact before a Send, Propose or Prepare.
func exact(handle func(contract.Context, contract.Call) error) func(contract.Context, contract.Call) error {
	return func(ctx contract.Context, call contract.Call) error {
		err := checkExact(call.Payload)
		if call.Deal != nil {
			for _, leg := range call.Deal.Legs {
				err = cmp.Or(err, checkExact(leg.Payload))
			}
		}
		if err != nil {
			return err
		}
		return handle(ctx, call)
	}
}

// exactly puts checkExact before an Execute.
func exactly(
	execute func(contract.Context, contract.Call) ([]byte, error),
) func(contract.Context, contract.Call) ([]byte, error) {
	return func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if err := checkExact(call.Payload); err != nil {
			return nil, err
		}
		return execute(ctx, call)
	}
}
