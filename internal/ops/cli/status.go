package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/inspect"
)

// listed is how many routes, pairs or findings of a kind are shown as text. JSON has them all.
const listed = 10

func (a *app) statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [FROM TO]",
		Short: "Show the network, the routes between two ledgers, or a pair",
		Example: `  ferry status
  ferry status port customs
  ferry status port/gate customs/clearance --lane 3`,
		Args: Arguments(0, 2),
	}
	lane := cmd.Flags().Uint8("lane", 0, "the pair's lane")
	return a.inspectCommand(cmd, func(in *inspect.Inspector, args []string) error {
		if len(args) == 1 || len(args) == 2 && strings.Contains(args[0], "/") != strings.Contains(args[1], "/") {
			return usageError{errors.New("give two ledgers, two services or nothing")}
		}
		var ledgers []string
		for _, arg := range args {
			name, _, isService := strings.Cut(arg, "/")
			_, err := findLedger(in.Network(), name)
			if isService {
				_, _, err = findService(in.Network(), arg)
			}
			if err != nil {
				return err
			}
			if slices.Contains(ledgers, name) {
				return usageError{errors.New("a route joins two different ledgers")}
			}
			ledgers = append(ledgers, name)
		}
		s := in.Snapshot(cmd.Context(), ledgers...)
		if err := s.Readable(); err != nil {
			return a.unread(err)
		}
		if len(args) == 0 {
			return Print(cmd, s, func(w io.Writer) { writeNetwork(w, s) })
		}
		if args[0] != ledgers[0] {
			pair, err := in.Pair(cmd.Context(), inspect.Pair{From: args[0], To: args[1], Lane: *lane}, s)
			if err != nil {
				return a.unread(err)
			}
			return Print(cmd, pair, func(w io.Writer) { writePair(w, pair) })
		}
		s.Routes = []inspect.Route{s.Route(args[0], args[1]), s.Route(args[1], args[0])}
		s.Held = slices.DeleteFunc(s.Held, func(e inspect.PairEnd) bool {
			return !slices.Contains(args, e.Pair.Source()) || !slices.Contains(args, e.Pair.Destination())
		})
		return Print(cmd, s, func(w io.Writer) {
			writeRoutes(w, s.Routes)
			writeHeld(w, s.Held)
			writeUnread(w, s.Ledgers)
		})
	})
}

func ledgerState(l *inspect.Ledger) string {
	switch {
	case l.Unreachable != "":
		return fmt.Sprintf("unreachable: %q", l.Unreachable)
	case l.Unasked:
		return "not asked; no call to or from it is known"
	case !l.Own:
		return "answers; its admin key is not here"
	case l.StuckHandler != "":
		return fmt.Sprintf("stuck in a handler: %q", l.StuckHandler)
	}
	state := "up"
	if l.BlockOverdue {
		state = "answers, and a block is overdue"
	}
	var down []string
	for _, process := range l.Down {
		down = append(down, process.Name)
	}
	if len(down) > 0 {
		state += ", but not " + hint.Some(down)
	}
	if seen := l.Validators; seen != nil && seen.Signing < seen.Total {
		state += "; " + seen.Margin()
	}
	if len(l.Retiring) > 0 {
		state += "; retiring: " + hint.Some(l.Retiring)
	}
	for _, trouble := range l.Troubles {
		state += fmt.Sprintf("; %s: %s", trouble.Kind, trouble.Subject)
	}
	return state
}

func writeNetwork(w io.Writer, s *inspect.Snapshot) {
	fmt.Fprintln(w, "LEDGER\tENGINE\tHEIGHT\tSAVED\tUNSETTLED\tUNDECIDED\tHELD PAIRS\tSTATE")
	for _, l := range s.Ledgers {
		counters := "-\t-\t-\t-\t-"
		if l.Read() {
			counters = fmt.Sprintf("%d\t%d\t%d\t%d\t%d", l.Height, l.Saved, l.Unsettled, l.Undecided, l.HeldPairs)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", l.Name, l.Engine, counters, ledgerState(&l))
	}
	// The routes that most need a look come first: frozen or suspended, then by open calls, then by all calls.
	weight := func(r inspect.Route) (weight [3]uint64) {
		if d := r.Destination; d != nil {
			weight = [3]uint64{uint64(min(1, len(d.Frozen))), d.Undecided + d.Deferred, d.Decided}
		}
		if r.Source != nil {
			weight[1], weight[2] = r.Source.Unsettled()+r.Lag(), r.Source.Saved
			if r.Source.Suspended {
				weight[0] = 1
			}
		}
		return weight
	}
	routes := slices.DeleteFunc(slices.Clone(s.Routes), func(r inspect.Route) bool { return weight(r) == [3]uint64{} })
	slices.SortStableFunc(routes, func(a, b inspect.Route) int {
		first, second := weight(a), weight(b)
		return slices.Compare(second[:], first[:])
	})
	if len(routes) > 0 {
		fmt.Fprintln(w)
		writeRoutes(w, routes)
	}
	writeHeld(w, s.Held)
}

func writeRoutes(w io.Writer, routes []inspect.Route) {
	fmt.Fprintln(w, "ROUTE\tSAVED\tSETTLED\tWINDOW\tUNSEALED\tHEAD\tACKED\tCURSOR\tDECIDED\tUNDECIDED\tRELAY")
	for _, r := range routes[:min(listed, len(routes))] {
		source, destination := "-\t-\t-\t-\t-\t-", "-\t-\t-\t-"
		var pending uint64
		if e := r.Source; e != nil {
			pending = e.Deferred
			source = fmt.Sprintf("%d\t%d\t%d/%d\t%d\t%d\t%d", e.Saved, e.Settled, e.Window.Calls, e.Window.MaxCalls,
				e.Unsealed, e.Head, e.Acked)
		}
		if e := r.Destination; e != nil {
			pending = e.Deferred
			destination = fmt.Sprintf("%d\t%d\t%d\t%s", e.Cursor, e.Decided, e.Undecided, cmp.Or(e.Carrier, "-"))
			if e.Frozen != "" {
				destination += fmt.Sprintf("  FROZEN: %q", e.Frozen)
			}
		}
		if pending > 0 {
			destination += fmt.Sprint("  PENDING: ", pending)
		}
		if r.Source != nil && r.Source.Suspended {
			destination += "  SUSPENDED"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", &r, source, destination)
	}
	writeMore(w, len(routes))
}

func writeHeld(w io.Writer, held []inspect.PairEnd) {
	if len(held) > 0 {
		fmt.Fprintln(w, "\nHELD PAIR\tINDEX\tFOR\tHOLD\tDETAIL")
	}
	for _, e := range held[:min(listed, len(held))] {
		fmt.Fprintf(w, "%s\t%d\t%v\t%s\t%q\n", e.Pair, e.Head(), e.HeldFor(), e.Hold, e.HoldDetail)
	}
	writeMore(w, len(held))
}

func writeMore(w io.Writer, total int) {
	if total > listed {
		fmt.Fprintf(w, "and %d more, which --json lists\n", total-listed)
	}
}

func writeUnread(w io.Writer, ledgers []inspect.Ledger) {
	for _, l := range ledgers {
		if !l.Read() {
			fmt.Fprintf(w, "\nLedger %s was not read: %s.\n", l.Name, ledgerState(&l))
		}
	}
}

func writePair(w io.Writer, status *inspect.PairStatus) {
	fmt.Fprintln(w, status.Pair)
	var held []inspect.PairEnd
	for _, e := range []*inspect.PairEnd{status.Source, status.Destination} {
		if e == nil {
			continue
		}
		if e.AtSource {
			fmt.Fprintf(w,
				"\nOn %s, the source:\n  outbound\t%d\tlast index given\n  callback\t%d\tlast outcome applied\n",
				e.Pair.Source(), e.Outbound, e.Callback)
			fmt.Fprintf(w, "  received\t%d\tlast receipt that arrived\n", e.Received)
		} else {
			fmt.Fprintf(w, "\nOn %s, the destination:\n  inbound\t%d\tlast index decided\n",
				e.Pair.Destination(), e.Inbound)
			fmt.Fprintf(w, "  received\t%d\tlast call that arrived\n  round\t%d\tof a worker's votes\n",
				e.Received, e.Round)
		}
		fmt.Fprintf(w, "  rollback\t%d\tlast index rolled back\n  unsealed\t%d\tmessages that wait for a segment\n",
			e.Rollback, e.Unsealed)
		fmt.Fprintf(w, "  window\t%d\tof %d calls, with %d of %d bytes\n", e.Window.Calls, e.Window.MaxCalls,
			e.Window.Bytes, e.Window.MaxBytes)
		if e.Hold != "" {
			held = append(held, *e)
		}
	}
	writeHeld(w, held)
	writeUnread(w, status.Ledgers)
}
