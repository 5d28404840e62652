package sweep

import (
	"cmp"
	"maps"
	"slices"
)

// A Doubt is a head that was seen behind its route's cursor, or level with it
// under another link. Its source may have been restored from a backup (R15).
type Doubt struct {
	Source, Destination string
	Head                uint64
}

// Doubts is what one round doubts.
type Doubts map[Doubt]struct{}

// Doubts returns the doubts among the surveys added so far.
func (r *Round) Doubts() Doubts { return r.doubts }

func (r *Round) doubt(source, destination string, from, to Ends) {
	head, cursor := from.Head, to.Cursor
	if head == 0 || head > cursor || head == cursor && from.HeadLink == to.CursorLink {
		return
	}
	if r.doubts == nil {
		r.doubts = Doubts{}
	}
	r.doubts[Doubt{source, destination, head}] = struct{}{}
}

// Since returns, sorted, the doubts that an earlier round had too. One round
// proves little, since a segment may be sealed and delivered between its two
// surveys, but then the next round finds a higher head.
func (d Doubts) Since(earlier Doubts) []Doubt {
	lasting := slices.DeleteFunc(slices.Collect(maps.Keys(d)), func(doubt Doubt) bool {
		_, had := earlier[doubt]
		return !had
	})
	slices.SortFunc(lasting, func(a, b Doubt) int {
		return cmp.Or(cmp.Compare(a.Destination, b.Destination), cmp.Compare(a.Source, b.Source))
	})
	return lasting
}
