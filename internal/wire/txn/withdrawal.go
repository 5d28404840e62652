package txn

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// withdrawForCall is the first byte of a Withdraw that has a Body, which comes last.
	withdrawForCall = 0x2f

	fenceKeyPrefix = "ferry.fence."
)

// Mean has a Withdraw name the ledgers of its call's destinations, in its Body and with spaces between them.
func (op *Op) Mean(destinations []string) {
	var ledgers []string
	for _, to := range destinations {
		name := AddressOf(to).Ledger
		if !route.ValidName(name) || len(ledgers) == limit.DealLegs {
			return // It is no call, but its key can still be withdrawn.
		}
		ledgers = append(ledgers, name)
	}
	op.Body = []byte(strings.Join(ledgers, " "))
}

// MeantLedgers returns those that a Withdraw names.
func (op *Op) MeantLedgers() []string { return strings.Fields(string(op.Body)) }

func (op *Op) isForCall() bool { return op.Kind == Withdraw && len(op.Body) > 0 }

func (op *Op) checkMeant() error {
	names := strings.SplitN(string(op.Body), " ", limit.DealLegs)
	if op.isForCall() && slices.ContainsFunc(names, func(name string) bool { return !route.ValidName(name) }) {
		return fmt.Errorf("a withdrawal names %d ledgers at most, and a name is %s", limit.DealLegs, route.NameRule)
	}
	return nil
}

// FenceKey is the key of one of a service's fences, which a program withdraws to bar the calls that name it.
func FenceKey(number uint64) string { return fenceKeyPrefix + strconv.FormatUint(number, 10) }

// IsFenceKey reports whether a key has that form. Rules 8 save no call under one.
func IsFenceKey(key string) bool {
	number, is := strings.CutPrefix(key, fenceKeyPrefix)
	return is && number != "" && strings.Trim(number, "0123456789") == ""
}
