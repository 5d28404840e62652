// Package abi is the interface between a ledger and a WebAssembly module, as docs/apps/module-interface.md specifies
// it. Both sides are here: Contract and Answer are the ledger's, and Serve and Ask are a Go guest's.
package abi

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"tidewater.example/ferry/contract"
)

// A Handler is a field of contract.Contract.
type Handler uint32

// The numbers are part of the interface.
const (
	Send Handler = iota
	Execute
	Callback
	Rollback
	Abandon
	Propose
	Prepare
	Commit
	Abort
	Invoke
	Timer
	Query
	// These two are only members of a Set, and are never run.
	ReadsTerms
	ReadsAttachments
)

var handlerNames = [...]string{
	"Send", "Execute", "Callback", "Rollback", "Abandon", "Propose", "Prepare", "Commit", "Abort", "Invoke", "Timer",
	"Query", "ReadsTerms", "ReadsAttachments",
}

// A Set has the bit of each handler that a module has.
type Set uint32

// Has reports whether the handler is in the set.
func (s Set) Has(h Handler) bool { return s>>h&1 == 1 }

// Known reports whether the set has only handlers of this interface.
func (s Set) Known() bool { return s>>len(handlerNames) == 0 }

// String reads like "Send Callback".
func (s Set) String() string {
	var names []string
	for h, name := range handlerNames {
		if s.Has(Handler(h)) {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) error {
	*s = 0
	for name := range strings.FieldsSeq(string(text)) {
		h := slices.Index(handlerNames[:], name)
		if h < 0 {
			return fmt.Errorf("there is no handler %.80q", name)
		}
		*s |= 1 << h
	}
	return nil
}

// A Status says how a handler or a request has ended. Zero is success.
type Status uint32

// Each of the bits after Failed stands for an error of package contract.
const (
	Failed Status = 1 << iota
	NotReady
	NotPending
	Busy
	NotLong
	NoDocument
	Erased
	// Panicked leaves room for more of those.
	Panicked Status = 1 << 15
)

// sentinels are in the order of their bits.
var sentinels = [...]error{
	contract.ErrNotReady, contract.ErrNotPending, contract.ErrBusy, contract.ErrNotLong, contract.ErrNoDocument,
	contract.ErrErased,
}

func statusOf(err error) Status {
	status := Failed
	for i, sentinel := range sentinels {
		if errors.Is(err, sentinel) {
			status |= NotReady << i
		}
	}
	return status
}

// carried is an error from the other side.
type carried struct {
	text    string
	wrapped []error
}

func (c carried) Error() string   { return c.text }
func (c carried) Unwrap() []error { return c.wrapped }

// errorOf gives a sentinel that was not wrapped as itself, for those who compare with ==.
func errorOf(status Status, text string) error {
	if status == 0 {
		return nil
	}
	err := &carried{text: text}
	for i, sentinel := range sentinels {
		if status&(NotReady<<i) != 0 {
			err.wrapped = append(err.wrapped, sentinel)
		}
	}
	if len(err.wrapped) == 1 && err.wrapped[0].Error() == text {
		return err.wrapped[0]
	}
	return err
}

// Describe words the cause of a handler's panic. It avoids printing an arbitrary value, whose addresses would differ
// between validators, and the Go runtime's own words, which may change with its version.
func Describe(cause any) string {
	switch cause.(type) {
	case runtime.Error:
		return "runtime_error"
	case string, error:
		return fmt.Sprint(cause)
	}
	return fmt.Sprintf("%T", cause)
}

// Limits bound one run of a module.
type Limits struct {
	Fuel      int64
	MemoryMiB int
}

// A Run is one of a module's handlers with its input.
type Run struct {
	Handler Handler
	// State is a contract.Context, unless the handler is Query.
	State contract.Reader
	Input Record
}

// Result is how a Run has ended.
type Result struct {
	Status Status
	// Output is the result, or the text of the error or panic.
	Output []byte
	// Fuel is what the run has cost. Runaway says that it was stopped at one of its limits.
	Fuel    int64
	Runaway bool
	// Panic, if set, came from the run's State, and goes on to the handler's caller.
	Panic any
}

// A Module runs handlers. It is safe for concurrent use.
type Module interface {
	Handlers() Set
	// Run gives the same result on every node. An error is this node's own failure, and says nothing of the handler.
	Run(Run, Limits) (Result, error)
}
