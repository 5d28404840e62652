package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Kind is one way to break a promise.
type Kind string

// Each kind names the promise or rule that it breaks.
const (
	Lost             Kind = "lost call"              // P1: told saved, but in no finalized block
	Gap              Kind = "gap"                    // P2
	Swapped          Kind = "out of order"           // P2
	Repeated         Kind = "repeated"               // P2
	Split            Kind = "split outcome"          // P3: two witnesses disagree on how a call ended
	Unsaved          Kind = "unsaved call decided"   // P4
	Frozen           Kind = "frozen peer"            // P4: every ledger in a scenario is honest
	SavedTwice       Kind = "saved twice"            // P6
	RefusedButSaved  Kind = "refused call saved"     // P6
	Misheard         Kind = "client misinformed"     // P1, P3: a gateway said what no ledger has
	WrongExpiry      Kind = "wrong expiry"           // P3
	WrongVerdict     Kind = "wrong verdict"          // P3: the call gave no cause for it
	Altered          Kind = "altered call or result" // P4
	NotAtomic        Kind = "send not atomic"        // R2
	Oversold         Kind = "ticket given twice"     // P3: two votes spent one part of a worker's state
	WrongAccount     Kind = "wrong account"          // P3: the escrow is not what the verdicts give
	WrongCounters    Kind = "wrong counters"         // R1
	ClockRanBack     Kind = "block time ran back"    // the evidence itself is unsound
	IncompleteRecord Kind = "incomplete record"      // likewise
)

// Violation is one finding.
type Violation struct {
	Kind Kind `json:"kind"`
	// Where is a pair and an index, or a ledger.
	Where  string `json:"where"`
	Detail string `json:"detail"`
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s: %s", v.Kind, v.Where, v.Detail) }

// Report is the judgement of a record. Its counts are of the clients' calls, unless they say otherwise.
type Report struct {
	Offered uint64 `json:"offered"`
	Saved   uint64 `json:"saved"`
	Refused uint64 `json:"refused"`
	// Executed and RolledBack count outcomes applied on the source. Expired is a part of RolledBack.
	Executed   uint64 `json:"executed"`
	RolledBack uint64 `json:"rolled_back"`
	Expired    uint64 `json:"expired"`
	Waived     uint64 `json:"waived"`
	// FollowOns counts the calls that handlers made.
	FollowOns uint64 `json:"follow_ons"`
	// Unresolved counts the calls, follow-on calls too, that were saved and not settled, or whose
	// client heard neither a refusal nor an outcome.
	Unresolved uint64          `json:"unresolved"`
	Violations uint64          `json:"violations"`
	ByKind     map[Kind]uint64 `json:"violations_by_kind,omitempty"`
	// Examples has a few violations of each kind, and Open describes a few unresolved calls.
	Examples []Violation `json:"examples,omitempty"`
	Open     []string    `json:"open,omitempty"`
}

// maxExamples bounds the examples of each kind, since one fault can touch millions of calls.
const maxExamples = 5

// Err is nil if there is no violation and nothing is unresolved.
func (r *Report) Err() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("%d violations and %d unresolved calls; for one, %s", r.Violations, r.Unresolved,
			r.Examples[0])
	case r.Unresolved > 0:
		return fmt.Errorf("%d unresolved calls; for one, %s", r.Unresolved, r.Open[0])
	}
	return nil
}

// WriteText prints the report for a reader.
func (r *Report) WriteText(out io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "offered %d, refused %d, saved %d\n", r.Offered, r.Refused, r.Saved)
	fmt.Fprintf(&text, "executed %d, rolled back %d (expired %d), waived %d, follow-on calls %d\n", r.Executed,
		r.RolledBack, r.Expired, r.Waived, r.FollowOns)
	fmt.Fprintf(&text, "unresolved %d\n", r.Unresolved)
	for _, open := range r.Open {
		fmt.Fprintf(&text, "  %s\n", open)
	}
	fmt.Fprintf(&text, "violations %d\n", r.Violations)
	for _, kind := range slices.Sorted(maps.Keys(r.ByKind)) {
		fmt.Fprintf(&text, "  %s: %d\n", kind, r.ByKind[kind])
		for _, example := range r.Examples {
			if example.Kind == kind {
				fmt.Fprintf(&text, "    %s: %s\n", example.Where, example.Detail)
			}
		}
	}
	_, err := io.WriteString(out, text.String())
	return err
}

func (r *Report) violate(kind Kind, where fmt.Stringer, format string, args ...any) {
	if r.ByKind == nil {
		r.ByKind = map[Kind]uint64{}
	}
	r.Violations++
	if r.ByKind[kind]++; r.ByKind[kind] <= maxExamples {
		r.Examples = append(r.Examples,
			Violation{Kind: kind, Where: where.String(), Detail: fmt.Sprintf(format, args...)})
	}
}

func (r *Report) leaveOpen(where fmt.Stringer, why string) {
	if r.Unresolved++; len(r.Open) < maxExamples {
		r.Open = append(r.Open, where.String()+": "+why)
	}
}

func (r *Report) add(part *Report) {
	r.Offered += part.Offered
	r.Saved += part.Saved
	r.Refused += part.Refused
	r.Executed += part.Executed
	r.RolledBack += part.RolledBack
	r.Expired += part.Expired
	r.Waived += part.Waived
	r.FollowOns += part.FollowOns
	r.Unresolved += part.Unresolved
	r.Violations += part.Violations
	r.Open = append(r.Open, part.Open[:min(len(part.Open), maxExamples-len(r.Open))]...)
	if r.ByKind == nil && part.ByKind != nil {
		r.ByKind = map[Kind]uint64{}
	}
	for _, example := range part.Examples {
		if r.ByKind[example.Kind]++; r.ByKind[example.Kind] <= maxExamples {
			r.Examples = append(r.Examples, example)
		}
	}
	for kind, count := range part.ByKind {
		r.ByKind[kind] += count - min(count, maxExamples)
	}
}
