// Late says where the slow calls of a kept record spent their time. See journal/many-members.md.
//
//	late KEPT LEAST_MS FROM_S TO_S [FROM_S TO_S]...
package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"sort"
	"strconv"

	"tidewater.example/ferry/harness/record"
)

// A trip has a call's moments, in microseconds: when it was due, the cuts of the blocks in which it was saved, arrived,
// was decided and was settled, and when it was heard.
type trip struct {
	from, to string
	worker   bool
	at       [6]int64
}

func (t trip) took() int64 { return t.at[5] - t.at[0] }

func main() {
	r, err := record.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	var numbers []int64
	for _, arg := range os.Args[2:] {
		number, err := strconv.ParseInt(arg, 10, 64)
		if err != nil {
			log.Fatal(err)
		}
		numbers = append(numbers, number)
	}
	trips := tripsOf(r)
	start := slices.MinFunc(trips, func(a, b trip) int { return cmp.Compare(a.at[0], b.at[0]) }).at[0]
	slices.SortFunc(trips, func(a, b trip) int { return cmp.Compare(a.took(), b.took()) })
	fmt.Printf("the load began at %.3f\n", float64(start)/1e6)
	for window := range slices.Chunk(numbers[1:], 2) {
		second := func(t trip) int64 { return (t.at[0] - start) / 1e6 }
		all := slices.DeleteFunc(slices.Clone(trips),
			func(t trip) bool { return second(t) < window[0] || second(t) >= window[1] })
		slow := all[sort.Search(len(all), func(i int) bool { return all[i].took() > 1000*numbers[0] }):]
		fmt.Printf("\nseconds %v: %d of %d are slow. Calls, longest, mean ms to save, arrive, decide, settle, hear\n",
			window, len(slow), len(all))
		show(all, 2, func(t trip) string { return fmt.Sprint("all, worker ", t.worker) })
		show(slow, 2, func(t trip) string { return fmt.Sprint("slow, worker ", t.worker) })
		show(slow, 5, func(t trip) string { return "from " + t.from })
		show(slow, 5, func(t trip) string { return "to " + t.to })
		show(slow, 5, func(t trip) string { return fmt.Sprint("second ", second(t)) })
	}
}

func tripsOf(r *record.Record) (trips []trip) {
	ledgers, arrivals := map[string]*record.Ledger{}, map[uint32][]record.Arrival{}
	for _, l := range r.Ledgers {
		ledgers[l.Name] = l
		for _, arrival := range l.Arrivals {
			arrivals[arrival.Pair] = append(arrivals[arrival.Pair], arrival)
		}
	}
	for client, trails := range r.Trails() {
		for number, trail := range trails {
			call := r.Clients[client].Call(uint32(number))
			if call.HeardUs == 0 || min(trail.Saved, trail.Decided, trail.Settled) == 0 {
				continue
			}
			pair, inbox, arrived := r.Pair(call.Pair), arrivals[call.Pair], trail.Decided
			if i := sort.Search(len(inbox), func(i int) bool { return inbox[i].Last >= trail.Index }); i < len(inbox) {
				arrived = inbox[i].Height
			}
			from, to := ledgers[pair.From.Ledger], ledgers[pair.To.Ledger]
			trips = append(trips, trip{from.Name, to.Name, len(inbox) > 0, [6]int64{
				call.ScheduledUs, from.Blocks[trail.Saved-1].CutUs, to.Blocks[arrived-1].CutUs,
				to.Blocks[trail.Decided-1].CutUs, from.Blocks[trail.Settled-1].CutUs, call.HeardUs,
			}})
		}
	}
	return trips
}

// show prints the largest groups of some trips, which are in order of length.
func show(trips []trip, most int, groupOf func(trip) string) {
	groups := map[string][]trip{}
	for _, t := range trips {
		name := groupOf(t)
		groups[name] = append(groups[name], t)
	}
	names := slices.SortedFunc(maps.Keys(groups), func(a, b string) int { return len(groups[b]) - len(groups[a]) })
	for _, name := range names[:min(most, len(names))] {
		group, steps := groups[name], [5]float64{}
		for _, t := range group {
			for i := range steps {
				steps[i] += float64(t.at[i+1]-t.at[i]) / float64(1000*len(group))
			}
		}
		fmt.Printf("  %-20s %7d %6d  %5.0f\n", name, len(group), group[len(group)-1].took()/1000, steps)
	}
}
