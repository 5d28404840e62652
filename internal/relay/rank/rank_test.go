package rank_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/relay/rank"
)

func names(prefix string, count int) []string {
	var out []string
	for i := range count {
		out = append(out, fmt.Sprint(prefix, i))
	}
	return out
}

func sources() []string { return names("port-", 300) }

func TestRelaysInTheSourcesSiteComeFirst(t *testing.T) {
	plain := rank.NewRoster(names("relay-", 12))
	placed := plain.In(rank.Sites{
		Relays:  map[string]string{"relay-3": "north", "relay-7": "north", "relay-8": "south"},
		Ledgers: map[string]string{"port": "north", "bank": "west"},
	})
	var near, far []string
	for _, relay := range plain.Order("port") {
		if relay == "relay-3" || relay == "relay-7" {
			near = append(near, relay)
		} else {
			far = append(far, relay)
		}
	}
	if got := placed.Order("port"); !slices.Equal(got, append(near, far...)) || placed.Rank("port", far[0]) != 2 {
		t.Errorf("the order is %v", got)
	}
	for _, source := range []string{"bank", "nowhere"} {
		if !slices.Equal(placed.Order(source), plain.Order(source)) {
			t.Errorf("%s has no relay in its site, yet its order changed", source)
		}
	}
}

// R16: relays agree without talking, whichever way they ask and however the roster is written.
func TestRankOrderAndAboveAgree(t *testing.T) {
	relays := names("relay-", 12)
	roster := rank.NewRoster(relays)
	slices.Reverse(relays)
	other := rank.NewRoster(append(relays, relays[0]))
	for _, source := range sources()[:100] {
		order := roster.Order(source)
		for i, relay := range order {
			if got := other.Rank(source, relay); got != i {
				t.Fatalf("%s has rank %d and place %d", relay, got, i)
			}
			for j, rival := range order {
				if roster.Above(source, relay, rival) != (i < j) {
					t.Fatalf("Above(%s, %s) contradicts %v", relay, rival, order)
				}
			}
			if roster.Above(source, "stranger", relay) || !roster.Above(source, relay, "stranger") {
				t.Fatalf("a stranger is not below %s", relay)
			}
		}
	}
}

func TestJoiningMovesNobodyElse(t *testing.T) {
	before, after := rank.NewRoster(names("relay-", 10)), rank.NewRoster(names("relay-", 11))
	for _, source := range sources() {
		rest := slices.DeleteFunc(after.Order(source), func(name string) bool { return name == "relay-10" })
		if !slices.Equal(rest, before.Order(source)) {
			t.Fatalf("%v became %v", before.Order(source), rest)
		}
	}
}

func TestBalance(t *testing.T) {
	for _, c := range []struct{ relays, mostSources int }{{1, 300}, {10, 45}, {300, 7}} {
		roster, owned := rank.NewRoster(names("relay-", c.relays)), map[string]int{}
		for _, source := range sources() {
			owned[roster.Order(source)[0]]++
		}
		for relay, count := range owned {
			if count > c.mostSources {
				t.Errorf("of %d relays, %s owns %d sources", c.relays, relay, count)
			}
		}
	}
}

func TestR16AMembersRelaysAndAttendantsDoNotGrowWithTheNetwork(t *testing.T) {
	for _, members := range []int{60, 300} {
		ledgers, attendants := names("port-", members), map[string][]string{}
		var relays []string
		for _, ledger := range ledgers {
			relays = append(relays, ledger+".relay-0")
		}
		roster, posts := rank.NewRoster(relays), 0
		for _, relay := range relays {
			for _, ledger := range roster.Posts(relay, ledgers) {
				attendants[ledger], posts = append(attendants[ledger], relay), posts+1
			}
		}
		if posts > 12*members {
			t.Errorf("%d members' relays have %d posts", members, posts)
		}
		for _, relay := range append(roster.Order("port-7")[:rank.Team], "port-7.relay-0") {
			if !slices.Contains(attendants["port-7"], relay) {
				t.Errorf("%s does not attend port-7", relay)
			}
		}
	}
}
