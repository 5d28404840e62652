package hindsight

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host/sighting"
)

// Role is what a witness is to the ledger.
type Role int

const (
	// Member is another ledger.
	Member Role = iota + 1
	// Archive is the ledger's own. It calls data old only on the signatures of the ledger's validators.
	Archive
	// Sibling is one of the ledger's nodes, as a command sees it. A node that starts hears its siblings otherwise.
	Sibling
	// Operator is listed once it has told the node to proceed.
	Operator
	// Fence is never waited for. Its answer makes the archive's enough.
	Fence
)

// Witness is whoever may alone hold a later block. It has denied that once a Quorum of its sources have.
type Witness struct {
	Role Role
	Name string
	// ID tells apart two that have one name.
	ID     string
	Quorum int
	// Needed says that no other member answers for this one at a remembered start, since that memory is not recent.
	Needed bool
	// Spared says that the start does not wait for this member. That is no answer, so it ends no doubt.
	Spared bool
	// Keeper says that the ledger leaves its attestations with this member. Another may never have seen a block.
	Keeper bool
}

// Unheard is a witness that has not denied a later block.
type Unheard struct {
	Witness
	// Why is what one of its sources has said instead.
	Source string
	Why    error
}

// Objects reports whether it says that there is such a block. Otherwise that is unknown.
func (u Unheard) Objects() bool { return errors.Is(u.Why, sighting.ErrOldData) }

// Describe names some witnesses, and gives the first one's answer.
func Describe(unheard []Unheard) string {
	var names []string
	for _, u := range unheard {
		names = append(names, u.Name)
	}
	return fmt.Sprintf("%s (%s: %.200v)", strings.Join(names, ", "), unheard[0].Source, unheard[0].Why)
}

// Only returns those that pass a test.
func Only(unheard []Unheard, passes func(Unheard) bool) []Unheard {
	return slices.DeleteFunc(slices.Clone(unheard), func(u Unheard) bool { return !passes(u) })
}

// hearing is what the witnesses have said of a tip.
type hearing struct {
	// unheard is in the order of names.
	unheard []Unheard
	// denials counts the others.
	denials map[Role]int
	// kept says that one of those is a keeper.
	kept bool
	// dismissal has a Why if a source has shown one. That is a proof, so no quorum outweighs it.
	dismissal Unheard
}

// hear takes the failure of each source that has not denied a later block. It leaves out members that are gone.
func (t Tip) hear(sources []Source, failures map[string]error) hearing {
	answers, failed := map[Witness]int{}, map[Witness]Unheard{}
	h := hearing{denials: map[Role]int{}}
	for _, source := range sources {
		next := Unheard{source.Of, source.Name, failures[source.Name]}
		if !source.Overruled && errors.Is(next.Why, ErrDismissed) {
			h.dismissal = next
		}
		switch first, has := failed[source.Of]; {
		case source.Of == Witness{} || source.Of.Role == Member && t.Heads[source.Of.Name] == goneHead:
		case next.Why == nil || source.Of.Role == Operator:
			answers[source.Of]++
		case source.Of.Role == Fence:
		case !has || next.Objects() && !first.Objects():
			failed[source.Of] = next
		}
	}
	for witness, count := range answers {
		if count >= witness.Quorum {
			h.denials[witness.Role]++
			h.kept = h.kept || witness.Keeper
			delete(failed, witness)
		}
	}
	h.unheard = slices.SortedFunc(maps.Values(failed), func(a, b Unheard) int { return cmp.Compare(a.Name, b.Name) })
	return h
}

func (h hearing) isFenced() bool { return h.denials[Fence] > 0 && h.denials[Archive] > 0 }

// IsCold reports whether nothing vouches for the data.
func (t Tip) IsCold() bool {
	return !t.isRemembered() && !t.isNew() && t.Continuity != watermark.Vouched
}

// isRemembered reports whether the data has the last block that its machine remembers.
func (t Tip) isRemembered() bool {
	return t.Continuity == watermark.Unbroken || t.Traced > 0 && t.Height >= t.Traced
}

func (t Tip) isNew() bool { return t.Continuity == watermark.Founded && t.Height == 0 }

// OverruleWith follows a dismissal that holds up a start.
const OverruleWith = "only to run them all the same, name that node's member with `ferry proceed LEDGER --without NAME`"

const (
	waitsForAll = "its start is cold, so it waits for every member to say that it has seen no later block"
	orName      = "start or reconnect them, or name the absent with `ferry proceed LEDGER --without NAME,...`"
)

// awaited is the rule of every start that is not warm. It says what the node still waits for, or is "".
func (t Tip) awaited(h hearing) string {
	if genesis := time.UnixMilli(t.GenesisMs); t.Height == 0 && time.Now().Before(genesis) {
		// Its blocks would pass for those of an earlier ledger, and so prove nothing.
		return fmt.Sprintf("it waits for its genesis time, %s: correct this machine's clock, or `genesis_unix_ms` "+
			"in every copy of the network file", genesis.UTC().Format(time.RFC3339))
	}
	cold := t.IsCold()
	h.unheard = Only(h.unheard, func(u Unheard) bool { return !u.Spared })
	// A member's word has no proof, so it does not outweigh an operator's, or a machine's memory.
	objecting := Only(h.unheard, func(u Unheard) bool {
		return u.Objects() && (u.Role == Archive || cold || t.isNew())
	})
	members := Only(h.unheard, func(u Unheard) bool { return u.Role == Member })
	keepers := Only(members, func(u Unheard) bool { return u.Keeper })
	switch {
	case h.dismissal.Why != nil:
		return fmt.Sprintf("%s: %v; %s", h.dismissal.Source, h.dismissal.Why, OverruleWith)
	case len(objecting) > 0:
		return fmt.Sprintf("%s, which is denied by %s; find the later data, since calls are lost without it, or if "+
			"that is a lie, name the liar with `ferry proceed LEDGER --without NAME`", waitsForAll, Describe(objecting))
	case h.isFenced() && cold && h.denials[Member]+h.denials[Operator] == 0 && len(t.peersAmong(h.unheard)) > 0:
		// It could take no call, and its blocks would make a second history if the bucket has gone back too.
		return fmt.Sprintf("its start is cold, so it waits for one member to say that it has seen no later block, and "+
			"has no such answer from %s; %s", Describe(members), orName)
	case h.isFenced():
		return ""
	case cold && len(h.unheard) > 0:
		return fmt.Sprintf("%s, and has no answer from %s; %s", waitsForAll, Describe(h.unheard), orName)
	case cold && h.denials[Member]+h.denials[Operator] == 0 && (t.Height > 0 || h.denials[Archive] == 0):
		// Empty data may come from a kit that is older than every other member.
		return "its start is cold, and it knows of no member that could have seen a later block; if its data is the " +
			"latest, or the ledger is new, say so with `ferry proceed LEDGER`"
	case t.isRemembered() && slices.ContainsFunc(members, func(u Unheard) bool { return u.Needed }):
		return fmt.Sprintf("it has not run here for some minutes, so it waits for every member to say that it has "+
			"seen no later block, and has no such answer from %s; %s", Describe(members), orName)
	case t.isRemembered() && len(members) > 0 && h.denials[Member] == 0:
		return fmt.Sprintf("its machine remembers its last block, so it waits for one member to say that it has seen "+
			"no later block, and has no such answer from %s; %s", Describe(members), orName)
	case t.isRemembered() && len(keepers) > 0 && !h.kept:
		return fmt.Sprintf("its machine remembers its last block, so it waits for one of its keepers to say that it "+
			"has seen no later block, and has no such answer from %s; %s", Describe(keepers), orName)
	}
	return ""
}
