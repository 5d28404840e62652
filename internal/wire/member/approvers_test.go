package member_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater.example/ferry/internal/wire/member"
)

// Each admin is one letter.
func keyOf(admin rune) ed25519.PrivateKey {
	seed := [32]byte{byte(admin)}
	return ed25519.NewKeyFromSeed(seed[:])
}

func consentsOf(admins string, statement []byte) (consents []member.Consent) {
	for _, admin := range admins {
		consent, _ := member.ConsentTo(statement, keyOf(admin)) // Such a key never fails.
		consents = append(consents, *consent)
	}
	return consents
}

var first = &member.Record{Network: "net", Name: "port", Number: 1, Description: []byte("name = 'net'\n")}

// twoOf returns a set to which some admins have handed over, and which the second record may announce.
func twoOf(admins string, number uint64, from string) member.Approvers {
	a := member.Approvers{Number: number, Need: min(2, len(admins)), Announcement: first.Announcement()}
	for _, admin := range admins {
		a.Keys = append(a.Keys, [32]byte(keyOf(admin)[32:]))
	}
	a.Handover = consentsOf(from, a.Statement(first))
	return a
}

func TestG1ARecordNeedsTheConsentOfThoseWhomTheLastOneNames(t *testing.T) {
	abc, abd, def := twoOf("abc", 1, ""), twoOf("abd", 2, "ab"), twoOf("def", 3, "bd")
	held := first.Naming(member.Succession{abc})
	type sets = member.Succession
	for name, c := range map[string]struct {
		named    sets
		by       string
		announce bool
		taken    bool
	}{
		"two admins":                      {named: sets{abc}, by: "ac", taken: true},
		"no admin":                        {named: sets{abc}},
		"one admin twice":                 {named: sets{abc}, by: "aa"},
		"one admin and a stranger":        {named: sets{abc}, by: "ax"},
		"the old form":                    {},
		"the old form with consents":      {by: "ab"},
		"other admins under that number":  {named: sets{twoOf("xyz", 1, "")}, by: "xy"},
		"admins who hand over themselves": {named: sets{abc, twoOf("xyz", 2, "xy")}, by: "xy"},
		"two handovers":                   {named: sets{abd, def}, by: "ef", taken: true},
		"admins who have handed over":     {named: sets{abd, def}, by: "ab"},
		"a missing handover":              {named: sets{twoOf("def", 3, "ab")}, by: "ef"},
		"an announcement":                 {named: sets{abc, abd}, announce: true, taken: true},
		"an announcement of no handover":  {named: sets{abc}, announce: true},
		"more than an announcement":       {named: sets{abc, abd}},
		"the end of approvals":            {named: sets{abc, twoOf("", 2, "bc")}, taken: true},
		"an end that one admin wants":     {named: sets{abc, twoOf("", 2, "b")}},
	} {
		next := first.Naming(c.named)
		if next.Number++; !c.announce {
			next.Standing = member.Retired
		}
		next, err := member.Decode(next.WithConsents(consentsOf(c.by, next.Statement())).Encode())
		if err == nil {
			err = next.Succeeds(held)
		}
		if c.taken && err != nil || !c.taken && !errors.Is(err, member.ErrUnapproved) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestG1ConsentsHoldForOneRecordAlone(t *testing.T) {
	held := first.Naming(member.Succession{twoOf("abc", 1, "")})
	approved := held.Draft()
	approved.Number++
	approved = approved.WithConsents(consentsOf("ab", approved.Statement()))
	for name, alter := range map[string]func(*member.Record){
		"number":      func(r *member.Record) { r.Number++ },
		"standing":    func(r *member.Record) { r.Standing = member.Retiring },
		"relays":      func(r *member.Record) { r.Relays = []member.Relay{{Name: "port.relay"}} },
		"description": func(r *member.Record) { r.Append(member.Appendix{First: [32]byte{1}}) },
	} {
		altered := *approved
		if alter(&altered); approved.Succeeds(held) != nil || altered.Succeeds(held) == nil {
			t.Errorf("the consents do not hold, or hold with another %s", name)
		}
	}
}
