package light

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/wire/route"
)

// TrustingPeriod is how long retired keys count towards a ledger's faults.
const TrustingPeriod = 14 * 24 * time.Hour

// ErrExpired means that only the operator can say who the validators are.
var ErrExpired = errors.New("this machine's trust in the validators has expired")

// Origin is what a machine knows of a ledger's validators before it asks any node.
type Origin struct {
	// Network may be empty, and a rotation must then name only the Ledger.
	Network, Ledger string
	// Roots are the network file's, oldest first. With none, the nodes are a named set.
	Roots []route.TrustRoot
	// Founded is the only date that a network file has, so its word lasts for a TrustingPeriod from then.
	Founded time.Time
	// File, if set, keeps the anchor between runs. The processes of a machine share it. A reader without one takes
	// the Roots at any age, so it must have them from a ledger, or be trusted with nothing, as a relay is.
	File string
}

// OriginOf returns that of a ledger in a network file. It keeps no anchor.
func OriginOf(network string, l *netfile.Ledger) Origin {
	origin := Origin{Network: network, Ledger: l.Name, Founded: time.UnixMilli(l.GenesisUnixMS)}
	if l.Traits().Consensus {
		origin.Roots = l.Roots()
	}
	return origin
}

// KeptIn returns the origin with its anchor among a machine's files.
func (o Origin) KeptIn(layout netfile.Layout) Origin {
	o.File = layout.AnchorFile(o.Ledger)
	return o
}

// An Anchor is the latest set of validators that a reader knows.
type Anchor struct {
	Root route.TrustRoot `json:"root"`
	// Since is the block after which they took office, or zero if that is not known.
	Since uint64 `json:"since"`
	// Seen is when they, or earlier ones, were last shown to be in office.
	Seen time.Time `json:"seen"`
	// Falls are the later dates that Seen had before the clock was lately set back, which may have been the right ones.
	Falls []Fall `json:"falls,omitempty"`
	// listed says that this is only the network file's word, and that no anchor is stored.
	listed bool
}

// A Fall is a step back of an anchor's date.
type Fall struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

const mostFalls = 8

// Expired reports whether the anchor proves nothing any more. A date from which it fell counts only once the clock is
// back there, so one from a clock that was ahead does not keep it alive until then.
func (a Anchor) Expired() bool {
	isUndone := func(f Fall) bool { return time.Since(f.From) >= 0 && time.Since(f.From) <= TrustingPeriod }
	return !a.Seen.IsZero() && time.Since(a.Seen) > TrustingPeriod && !slices.ContainsFunc(a.Falls, isUndone)
}

// fallsAt returns those of the anchor that follows at some date. A clock that has stood for a whole period is right.
func (a Anchor) fallsAt(now time.Time) []Fall {
	falls := slices.DeleteFunc(append(slices.Clone(a.Falls), Fall{a.Seen.Round(0), now}), func(f Fall) bool {
		return !now.Before(f.From) || now.Sub(f.To) > TrustingPeriod
	})
	return falls[max(len(falls)-mostFalls, 0):]
}

// Fingerprint names a set of validators briefly enough to read out.
func Fingerprint(root route.TrustRoot) string {
	digest := sha256.Sum256(append([]byte("ferry/validators-fingerprint/v1"), root.Encode()...))
	return hex.EncodeToString(digest[:20])
}

type storedAnchor struct {
	Anchor
	// First is the fingerprint of the network file's first root, and Listed how many it had.
	First  string `json:"first"`
	Listed int    `json:"listed"`
}

// Anchor returns the stored one, or the network file's latest set if that is later.
func (o Origin) Anchor() (Anchor, error) {
	listed := Anchor{Root: o.Roots[len(o.Roots)-1]}
	if o.File == "" {
		return listed, nil
	}
	listed.Seen, listed.listed = o.Founded, true
	content, err := os.ReadFile(o.File)
	var stored storedAnchor
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return listed, nil
	case err != nil:
		return listed, fmt.Errorf("read %s: %w; %s", o.File, err, o.advice())
	case stored.First != Fingerprint(o.Roots[0]):
		return listed, nil // The operator has put another network file here.
	case stored.Listed < len(o.Roots) && slices.ContainsFunc(o.Roots[:len(o.Roots)-1], stored.Root.Equal):
		return Anchor{Root: listed.Root, Seen: stored.Seen, Falls: stored.Falls}, nil
	}
	return stored.Anchor, nil
}

// Trust stores the operator's word that a set is in office.
func (o Origin) Trust(root route.TrustRoot) error {
	return o.store(Anchor{Root: root, Seen: time.Now()})
}

func (o Origin) store(anchor Anchor) error {
	content, err := json.Marshal(storedAnchor{anchor, Fingerprint(o.Roots[0]), len(o.Roots)})
	if err != nil || o.File == "" {
		return err
	}
	return netfile.WriteAnchor(o.File, content)
}

func (o Origin) expiry(anchor Anchor) error {
	if anchor.listed {
		return fmt.Errorf("%w: it knows those of %s only from the network file, and they may have retired since; %s",
			ErrExpired, o.Ledger, o.advice())
	}
	return fmt.Errorf("%w: it last saw those of %s in office on %s, and their keys may be in anyone's hands by now; %s",
		ErrExpired, o.Ledger, anchor.Seen.UTC().Format(time.DateOnly), o.advice())
}

func (o Origin) advice() string { return fmt.Sprintf("run `ferry trust %s` here", o.Ledger) }
