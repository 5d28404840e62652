package sighting

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpc"
	"tidewater.example/ferry/internal/wire/registry"
)

func membersOf(count, nodes int) (members []Member) {
	for i := range count {
		member := Member{Name: fmt.Sprint(i)}
		for node := range nodes {
			member.Nodes = append(member.Nodes, ledger.Node{Name: fmt.Sprint(i, ".", node)})
		}
		members = append(members, member)
	}
	return members
}

func fencedRounds() *Rounds {
	r := new(Rounds)
	r.mayStay.Store(true)
	return r
}

// askRound puts a question after the usual gap, with no I/O. It returns the nodes, and how many needed a new link.
func askRound(t *testing.T, r *Rounds, members []Member, isDown func(*Line) bool) (asked []string, dialled int) {
	time.Sleep(renewAfter)
	for _, l := range r.Next(members) {
		asked = append(asked, l.Name)
		link := l.inherited
		if link == nil {
			var err error
			link, err = dial(l.Node, identity.NewKey())
			must(t, err)
			dialled++
		}
		l.end(link, isDown == nil || !isDown(l))
	}
	return asked, dialled
}

func TestSteadyQuestionsSeldomNeedANewLinkAndStillReachEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := fencedRounds(), membersOf(30, 4)
		defer r.Break()
		for range len(members) / askedAtOnce {
			askRound(t, r, members, nil)
		}
		reached, dialled := map[string]bool{}, 0
		for range len(members) * int(moveOnEvery/renewAfter) {
			asked, more := askRound(t, r, members, nil)
			if dialled += more; len(asked) != askedAtOnce {
				t.Fatalf("it asked %v", asked)
			}
			for _, node := range asked {
				reached[node[:len(node)-len(".0")]] = true
			}
		}
		if dialled != len(members) || len(reached) != len(members) {
			t.Errorf("it reached %d members with %d new links", len(reached), dialled)
		}
	})
}

func TestANodeThatMayHaveSeemedGoneSweepsThroughEveryMember(t *testing.T) {
	members := membersOf(30, 1)
	for name, interrupt := range map[string]func(*testing.T, *Rounds){
		"standstill": func(_ *testing.T, r *Rounds) { r.Break() },
		"lapse":      func(*testing.T, *Rounds) { time.Sleep(lapseAfter) },
		"cut":        func(t *testing.T, r *Rounds) { askRound(t, r, members, func(*Line) bool { return true }) },
		"long cut": func(t *testing.T, r *Rounds) {
			for range 5 {
				askRound(t, r, members, func(*Line) bool { return true })
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := fencedRounds()
			defer r.Break()
			for range len(members) {
				askRound(t, r, members, nil)
			}
			interrupt(t, r)
			var reached []string
			for range len(members) / askedAtOnce {
				asked, _ := askRound(t, r, members, nil)
				reached = append(reached, asked...)
			}
			if slices.Sort(reached); len(slices.Compact(reached)) != len(members) {
				t.Errorf("after a %s it asked %v", name, reached)
			}
		})
	}
}

func TestAMemberThatIsDownKeepsItsPlaceAndEachOfItsNodesIsTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, members := fencedRounds(), membersOf(3, 4)
		defer r.Break()
		tried := map[string]bool{}
		for range 4 {
			askRound(t, r, members, func(l *Line) bool {
				if l.Member == "1" {
					tried[l.Name] = true
				}
				return l.Member == "1"
			})
		}
		if len(tried) != 4 {
			t.Errorf("it tried %v", tried)
		}
	})
}

func TestALaterDismissalIsShownOnTheSameLink(t *testing.T) {
	key := identity.NewKey()
	book := listing(t, identity.Public(key), "port")
	book.config.Settlement = nil
	r, members := new(Rounds), []Member{{"customs", []ledger.Node{serve(t, book)}}}
	defer r.Break()
	var links []*rpc.Client
	for _, want := range []string{"[]", "[order]"} {
		line := r.Next(members)[0]
		if shown, err := line.Ask(t.Context(), key, "port", nil); fmt.Sprintf("%s", shown) != want {
			t.Fatalf("it was shown %q, %v", shown, err)
		}
		links = append(links, line.link)
		must(t, book.keepDismissal("port", identity.Public(key), []byte("order")))
	}
	if links[0] == nil || links[0] != links[1] {
		t.Error("the second question had a link of its own")
	}
}

// No beat runs, so a gap in which nothing uses the book looks like a standstill.
func TestOnlyAFencedNodeThatHasNotStoodStillStaysWithItsMembers(t *testing.T) {
	for fenced, steadyLinks := range map[bool]int64{true: 0, false: askedAtOnce} {
		synctest.Test(t, func(t *testing.T) {
			r, members := new(Rounds), membersOf(2*askedAtOnce, 1)
			defer r.Break()
			var dialled atomic.Int64
			b := Open(Config{
				Rounds: r, Registry: func() (*registry.Registry, error) { return new(registry.Registry), nil },
				StandsAlone: func() bool { return fenced },
				AskForDismissal: func(context.Context, *registry.Registry, func(bool)) {
					for _, l := range r.Next(members) {
						if l.inherited == nil {
							dialled.Add(1)
							l.inherited, _ = dial(l.Node, identity.NewKey())
						}
						l.end(l.inherited, true)
					}
				},
			}, discard)
			for i, c := range []struct {
				gap  time.Duration
				want int64
			}{{0, askedAtOnce}, {renewAfter, askedAtOnce}, {renewAfter, steadyLinks}, {fresh, askedAtOnce}} {
				time.Sleep(c.gap)
				b.IsDismissed()
				if synctest.Wait(); dialled.Swap(0) != c.want {
					t.Errorf("with fenced %v, question %d did not make %d links", fenced, i, c.want)
				}
			}
		})
	}
}
