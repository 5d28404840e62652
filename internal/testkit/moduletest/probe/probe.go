// Package probe is a contract with every handler, each of which does what its payload says. Some of that would hang or
// halt a ledger if it were not a module.
package probe

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/digest"
)

// Contract obeys a payload such as "loop" in Execute and Query, and one such as "Send:loop" in the handler that it
// names. A payload reaches the source's later handlers as the result, or as the text of a refusal.
var Contract = Edition(1)

// Edition is Contract with a number that it writes at each run, under the handler's name.
func Edition(number int) contract.Contract {
	do := func(ctx contract.Context, handler string, payload []byte) ([]byte, error) {
		ctx.Set(handler, []byte(strconv.Itoa(number)))
		named, order, isNamed := strings.Cut(string(payload), ":")
		switch {
		case !isNamed && handler == "Execute":
			return obey(ctx, ctx, named)
		case isNamed && named == handler:
			return obey(ctx, ctx, order)
		case handler == "Execute" && named == "Rollback":
			return nil, errors.New(string(payload))
		case handler == "Execute" && named == "Abandon":
			ctx.Set("abandon", payload)
			return nil, ctx.Defer()
		case handler == "Invoke" && named == "Timer":
			return nil, ctx.After(time.Second, payload)
		}
		return payload, nil
	}
	calling := func(handler string) func(contract.Context, contract.Call) error {
		return func(ctx contract.Context, call contract.Call) error {
			if handler == "Propose" {
				call.Payload = call.Deal.Legs[0].Payload
			}
			return errorOf(do(ctx, handler, call.Payload))
		}
	}
	return contract.Contract{
		Send: calling("Send"), Propose: calling("Propose"), Prepare: calling("Prepare"), Commit: calling("Commit"),
		Abort: calling("Abort"), ReadsTerms: true,
		Execute: func(ctx contract.Context, c contract.Call) ([]byte, error) { return do(ctx, "Execute", c.Payload) },
		Callback: func(ctx contract.Context, o contract.Outcome) error {
			return errorOf(do(ctx, "Callback", o.Result))
		},
		Rollback: func(ctx contract.Context, o contract.Outcome) error {
			return errorOf(do(ctx, "Rollback", o.Result))
		},
		Abandon: func(ctx contract.Context, _ contract.Outcome) error {
			return errorOf(do(ctx, "Abandon", ctx.Get("abandon")))
		},
		Invoke: func(ctx contract.Context, i contract.Invocation) error {
			return errorOf(do(ctx, "Invoke", i.Payload))
		},
		Timer: func(ctx contract.Context, t contract.Timer) error { return errorOf(do(ctx, "Timer", t.Payload)) },
		Query: func(state contract.Reader, input []byte) ([]byte, error) { return obey(state, nil, string(input)) },
	}
}

func errorOf(_ []byte, err error) error { return err }

// These outlive a native handler's run.
var (
	runs int
	kept [][]byte
)

func obey(state contract.Reader, ctx contract.Context, order string) ([]byte, error) {
	verb, rest, _ := strings.Cut(order, " ")
	number, _ := strconv.Atoi(rest)
	switch verb {
	case "get":
		return state.Get(rest), nil
	case "count":
		count, _ := strconv.Atoi(string(state.Get("count")))
		ctx.Set("count", []byte(strconv.Itoa(count+1)))
		ctx.Log([]byte("counted"))
		return state.Get("count"), nil
	case "json":
		return parse(number)
	case "digest":
		return fmt.Appendf(nil, "%x %x", digest.SHA256(make([]byte, number)), digest.CRC32C([]byte(order))), nil
	case "sha256":
		return fmt.Appendf(nil, "%x", sha256.Sum256(make([]byte, number))), nil
	case "work":
		return []byte(strconv.Itoa(work(number))), nil
	case "hold":
		kept = append(kept, make([]byte, number<<20))
		return nil, nil
	case "write":
		ctx.Set("large", make([]byte, number))
		return nil, nil
	case "wait":
		return nil, fmt.Errorf("later: %w", contract.ErrNotReady)
	case "refuse":
		return nil, errors.New("refused as asked")
	case "panic":
		panic("panicked as asked")
	case "index":
		return []byte{order[len(order)+number]}, nil
	case "wander":
		return wander(), nil
	}
	misbehave(state, verb)
	return []byte(order), nil
}

func misbehave(state contract.Reader, how string) {
	for {
		switch how {
		case "loop":
			runs++
		case "recurse":
			runs = recurse(runs)
		case "allocate":
			kept = append(kept, make([]byte, 1<<20))
		case "churn":
			kept = [][]byte{make([]byte, 200)}
		case "read":
			runs++
			state.Get(strconv.Itoa(runs))
		case "sleep":
			time.Sleep(time.Second)
		case "deadlock":
			<-make(chan int)
		default:
			return
		}
	}
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

func work(rounds int) (sum int) {
	for i := range rounds {
		sum = sum*31 + i
	}
	return sum
}

type line struct {
	Item   string `json:"item"`
	Amount int    `json:"amount"`
}

const oneLine = `{"item":"forty-foot container, refrigerated","amount":4200},`

// A module keeps what its init functions do, so that each run finds encoding/json's caches filled.
func init() { _, _ = parse(len(oneLine)) }

func parse(size int) ([]byte, error) {
	var lines []line
	err := json.Unmarshal([]byte("["+strings.Repeat(oneLine, size/len(oneLine))+"{}]"), &lines)
	return []byte(strconv.Itoa(len(lines))), err
}

// wander does all that a native handler must not.
func wander() []byte {
	runs++
	var mu sync.Mutex
	var running sync.WaitGroup
	zero := float64(runs) * 0
	out := fmt.Appendln(nil, runs, time.Now().UnixNano(), rand.Uint64(), math.Float64bits(zero/zero))
	for name := range map[string]bool{"a": true, "b": true, "c": true, "d": true, "e": true} {
		running.Go(func() {
			mu.Lock()
			defer mu.Unlock()
			out = append(out, name...)
		})
	}
	running.Wait()
	return out
}
