package hindsight

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host/sighting"
)

// foundingWithin is how long after its genesis time a ledger with no data is taken to be new.
const foundingWithin = time.Hour

// Member is another ledger that a cold start waits for. It has answered once a Quorum of its nodes have.
type Member struct {
	Name string
	// ID tells apart two that have one name.
	ID     string
	Quorum int
}

// IsCold reports whether only the other members can tell that the data is the latest.
func (t Tip) IsCold() bool { return !t.isTraced() && !t.isNew() }

// isTraced reports whether the data has the last block that its machine remembers.
func (t Tip) isTraced() bool {
	return t.Continuity == watermark.Unbroken || t.Traced > 0 && t.Height >= t.Traced
}

func (t Tip) isNew() bool {
	founding := t.GenesisMs == 0 || time.Since(time.UnixMilli(t.GenesisMs)) < foundingWithin
	return founding && t.Height == 0 && t.Marked == 0 && t.Continuity != watermark.WentBack
}

// awaited says which members the node still waits for, or is "". A cold start waits for them all, and a ledger that
// seems new for any that says otherwise.
func (t Tip) awaited(sources []Source, unknown map[string]error) string {
	if t.isTraced() {
		return ""
	}
	answers := map[Member]int{}
	for _, source := range sources {
		if unknown[source.Name] == nil {
			answers[source.Of]++
		}
	}
	var silent, objecting []Source
	cold := t.IsCold()
	for _, source := range sources {
		switch why := unknown[source.Name]; {
		case why == nil || answers[source.Of] >= source.Of.Quorum || t.Heads[source.Of.Name] == goneHead:
		case errors.Is(why, sighting.ErrTookMore):
			objecting = append(objecting, source)
		case cold:
			silent = append(silent, source)
		}
	}
	const lead = "its start is cold, so it waits for every member to say that it has seen no later block"
	if len(objecting) > 0 {
		return fmt.Sprintf("%s, which is denied by %s; find the later data, since calls are lost without it, or if "+
			"that is a lie, name the liar with `ferry proceed LEDGER --without MEMBER`",
			lead, describe(objecting, unknown))
	}
	if len(silent) > 0 {
		return fmt.Sprintf("%s, and has no answer from %s; start or reconnect them, or name those that are absent "+
			"with `ferry proceed LEDGER --without MEMBER,...`", lead, describe(silent, unknown))
	}
	return ""
}

// describe names the members of some sources, and gives the first one's failure.
func describe(sources []Source, unknown map[string]error) string {
	var names []string
	for _, source := range sources {
		names = append(names, source.Of.Name)
	}
	slices.Sort(names)
	first := slices.MinFunc(sources, func(a, b Source) int { return cmp.Compare(a.Name, b.Name) }).Name
	return fmt.Sprintf("%s (%s: %.200v)", strings.Join(slices.Compact(names), ", "), first, unknown[first])
}
