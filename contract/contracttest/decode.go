package contracttest

import (
	"bytes"
	"fmt"
	"sync"

	"tidewater.example/ferry/contract"
)

// decoded is how one run of Decode ended.
type decoded struct {
	value    any
	err      error
	panicked any
}

func decodeOnce(c *contract.Contract, payload []byte) (ended decoded) {
	defer func() { ended.panicked = recover() }()
	ended.value, ended.err = c.Decode(payload)
	return ended
}

// decodeTwice shows the race detector whatever two runs share.
func decodeTwice(c *contract.Contract, payload []byte) decoded {
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() { decodeOnce(c, bytes.Clone(payload)) })
	return decodeOnce(c, bytes.Clone(payload))
}

// checkedDecoding wraps a contract's Decode and Execute. The run that reaches the ledger has the value that was made
// ahead of the block's calls, and each repeat has one that is made at the call's turn.
func checkedDecoding(
	r *repeater, c contract.Contract,
) (func([]byte) (any, error), func(contract.Context, contract.Call) ([]byte, error)) {
	decode := func(payload []byte) (any, error) { return decodeOnce(&c, payload), nil }
	return decode, func(ctx contract.Context, call contract.Call) ([]byte, error) {
		ahead, runs := call.Decoded.(decoded), 0
		result, err := r.run(ctx, &call.Payload, func(ctx contract.Context) ([]byte, error) {
			ended := ahead
			if runs++; runs > 1 {
				ended = decodeTwice(&c, call.Payload)
			}
			if ended.panicked != nil { // It is an error until the repeats have been compared with it.
				return nil, fmt.Errorf("a panic in Decode, with a %T", ended.panicked)
			} else if ended.err != nil {
				return nil, ended.err
			}
			call.Decoded = ended.value
			return c.Execute(ctx, call)
		})
		if ahead.panicked != nil {
			panic(ahead.panicked)
		}
		return result, err
	}
}
