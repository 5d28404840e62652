// Package rolling tests an upgrade of a running network, one process at a time. It holds the contracts of the two
// builds.
package rolling

import (
	"fmt"
	"strconv"

	"tidewater.example/ferry/contract"
)

// Present gives the contracts of the build that the network starts with.
func Present() map[string]contract.Contract {
	return map[string]contract.Contract{"counter": counter(1)}
}

// Next has a second version of the counter, and a new contract.
func Next() map[string]contract.Contract {
	second := counter(2)
	second.Previous = new(counter(1))
	return map[string]contract.Contract{"counter": second, "newcomer": counter(1)}
}

// counter answers with its version, the block's height and the number of calls that it has executed.
func counter(version uint32) contract.Contract {
	return contract.Contract{Version: version, Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
		count, _ := strconv.Atoi(string(ctx.Get("count"))) // zero before the first
		ctx.Set("count", []byte(strconv.Itoa(count+1)))
		return fmt.Append(nil, version, ctx.Height(), count+1), nil
	}}
}
