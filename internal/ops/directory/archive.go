package directory

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
)

// mostLeft bounds the former places that a ledger remembers.
const mostLeft = 32

// Settings are a ledger's `archive`, `archive_versioned` and `off_site`.
type Settings struct {
	Place     string `json:"archive"`
	Versioned bool   `json:"archive_versioned"`
	OffSite   bool   `json:"off_site"`
}

// Archive is where a ledger has its archive, and how it came there.
type Archive struct {
	Settings
	// Bound says that no network file moves it, or ends its off-site blocks.
	Bound bool `json:"bound,omitempty"`
	// Edition rises with each move by the admins or a recovery, and Left has the places before those, oldest first.
	Edition uint64   `json:"edition,omitempty"`
	Left    []string `json:"left,omitempty"`
}

// ArchiveOf takes nil for no archive.
func ArchiveOf(m *memberv1.Archive) Archive {
	return Archive{Settings{m.GetPlace(), m.GetVersioned(), m.GetOffSite()}, m.GetBound(), m.GetEdition(), m.GetLeft()}
}

// Message is the reverse of ArchiveOf.
func (a Archive) Message() *memberv1.Archive {
	return &memberv1.Archive{
		Place: a.Place, Versioned: a.Versioned, OffSite: a.OffSite, Bound: a.Bound, Edition: a.Edition, Left: a.Left,
	}
}

// MovedTo returns the archive with other settings, and its present place among those that it has left.
func (a Archive) MovedTo(next Settings) Archive {
	var left []string
	for _, place := range append(slices.Clip(a.Left), a.Place) {
		if place != "" && place != next.Place && !slices.Contains(left, place) {
			left = append(left, place)
		}
	}
	// The first place stays, since the founders' files name it.
	a.Settings, a.Left = next, slices.Delete(left, min(1, len(left)), min(1, len(left))+max(0, len(left)-mostLeft))
	return a
}

// Supersedes reports whether a node is to give up its own archive for this one, which over a third of the seats have.
func (a Archive) Supersedes(own Archive) bool {
	differs := !own.Bound || a.Place != own.Place
	return a.Edition > own.Edition || a.Edition == own.Edition && a.Bound && differs
}

// AskArchive returns the latest archive that over a third of a ledger's seats run with. With no key, they give
// netfile.WithheldArchive for any that they have. With a node's, only those count that take it for a sibling's.
func AskArchive(ctx context.Context, l Ledger, key crypto.Signer) (Archive, error) {
	answers, err := Exchange(ctx, l, key, &memberv1.ExchangeRequest{Roots: true})
	var said []Archive
	for _, answer := range answers.seated {
		told := ArchiveOf(answer.GetArchive())
		// Nodes of the release before tell anyone, and must not seem to disagree with those that have been upgraded.
		if identity.IsNone(key) && told.Place != "" {
			told = Archive{Settings: Settings{Place: netfile.WithheldArchive}}
		}
		if identity.IsNone(key) || told.Place != netfile.WithheldArchive {
			said = append(said, told)
		}
	}
	latest, agreed := agreedArchive(said, answers.set.Enough())
	if !agreed {
		return Archive{}, errors.Join(
			fmt.Errorf("no one archive is named by %d of the ledger's nodes", answers.set.Enough()), err)
	}
	return latest, nil
}

// agreedArchive has only what enough have said. It reports false unless one archive of those is the latest.
func agreedArchive(said []Archive, enough int) (latest Archive, agreed bool) {
	isVouched := func(says func(Archive) bool) bool {
		return len(slices.DeleteFunc(slices.Clone(said), func(a Archive) bool { return !says(a) })) >= enough
	}
	var named []Archive
	for _, a := range said {
		isSame := func(other Archive) bool { return other.Settings == a.Settings && other.Edition == a.Edition }
		if slices.ContainsFunc(named, isSame) || !isVouched(isSame) {
			continue
		}
		a.Bound = isVouched(func(other Archive) bool { return isSame(other) && other.Bound })
		named = append(named, a)
	}
	slices.SortFunc(named, func(a, b Archive) int { return cmp.Compare(b.Edition, a.Edition) })
	if len(named) == 0 || len(named) > 1 && named[0].Edition == named[1].Edition {
		return Archive{}, false
	}
	latest = named[0]
	latest.Left = nil
	for _, a := range said {
		for _, place := range a.Left[:min(len(a.Left), mostLeft)] {
			if isVouched(func(other Archive) bool { return slices.Contains(other.Left, place) }) {
				latest.Left = append(latest.Left, place)
			}
		}
	}
	return latest.MovedTo(latest.Settings), true
}
