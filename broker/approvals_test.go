package broker_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func setKey(name, label string, role registry.Role) registry.Change {
	key := registry.Key(identity.Public(brokertest.Key(label)))
	return registry.Change{SetKey: &registry.NamedKey{Name: name, Key: key, Role: role}}
}

// twoOfThree leaves the log with four entries.
func (f *fixture) twoOfThree(l *brokertest.Ledger) {
	f.admin(l, setKey("second", "second", registry.RoleAdmin))
	f.admin(l, setKey("third", "third", registry.RoleAdmin))
	f.admin(l, setKey("oncall", "oncall", registry.RoleReader))
	f.admin(l, registry.Change{SetApprovals: 2})
}

func (f *fixture) signs(label string, change registry.Change, want event.Code) uint64 {
	f.Helper()
	results := f.resultsOf(f.a.Sign(label, txn.Op{Kind: txn.Admin, Body: change.Encode()}))
	f.codes(results, want)
	return results[0].Index
}

func (f *fixture) logged(l *brokertest.Ledger, number uint64, want string) {
	f.Helper()
	entries, _ := l.View().AdminLog(number, 1)
	entry, err := registry.DecodeLogEntry(entries[0])
	f.equal(err, nil)
	f.equal(fmt.Sprint(entry.Standing, entry.Signers()), want)
}

func approving(number uint64, change registry.Change) registry.Change {
	change.Approves = number
	return change
}

func TestG1NoSingleKeyChangesAnything(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.setToken("app", "*")
	f.twoOfThree(f.a)
	_, root := brokertest.Validators("thief")
	thief := registry.Key(identity.Public(brokertest.Key("thief")))
	// Only the log and the sessions may differ.
	rest := func() map[string][]byte {
		state := maps.Clone(f.a.State)
		maps.DeleteFunc(state, func(key string, _ []byte) bool { return strings.ContainsAny(key[:1], "@nYFC") })
		return state
	}
	before := rest()
	for _, label := range []string{"admin", "second"} {
		for _, change := range []registry.Change{
			{SetApprovals: 1}, {SetAdmin: &thief}, setKey("fourth", "thief", registry.RoleAdmin), {RemoveKey: "third"},
			{SetGateway: &registry.Node{Name: "mine", Key: thief}}, {RemoveToken: "app"}, {Rotate: &root},
			{Trust: &registry.Trust{Peer: "b", Root: root}}, {RetireKey: true}, {Reseal: "b"},
			{Waive: &registry.Waiver{}}, {Thaw: &registry.Thaw{Peer: "b"}}, {Upgrade: &registry.Upgrade{}},
			{VoidOrder: &registry.OrderID{}},
		} {
			number := f.signs(label, change, event.Proposed)
			f.equal(f.signs(label, change, event.Proposed), number)
			f.equal(f.signs(label, approving(number, change), event.Proposed), number)
			f.signs("gateway", approving(number, change), event.Rejected)
			f.signs(label, registry.Change{Unsign: number}, event.Done)
			f.logged(f.a, number, "withdrawn[]")
		}
		f.codes(f.resultsOf(f.a.Sign(label, f.calls(0, "ok")...)), event.Rejected)
	}
	f.equal(f.a.Step(f.a.Sign("oncall", txn.Op{Kind: txn.Admin})).Errors[0] != nil, true)
	f.equal(maps.EqualFunc(before, rest(), bytes.Equal), true)
}

func TestG1TwoKeysReplaceAStolenOneAndItsSignaturesAreVoid(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.a)
	window := registry.Change{SetKeyWindowS: 90_000}
	stolen := f.signs("admin", window, event.Proposed)

	replace := setKey("admin", "fresh", registry.RoleAdmin)
	number := f.signs("second", replace, event.Proposed)
	f.signs("admin", registry.Change{Unsign: number}, event.Rejected)
	f.signs("third", approving(number, window), event.NotFound)
	f.signs("third", approving(number, replace), event.Done)
	f.logged(f.a, number, "made[second third]")
	f.signs("fresh", approving(number, replace), event.NotFound)

	f.logged(f.a, stolen, "waiting[]")
	f.signs("second", approving(stolen, window), event.Proposed)
	f.logged(f.a, stolen, "waiting[second]")
	f.signs("fresh", window, event.Done)
	f.logged(f.a, stolen, "made[second admin]")
	f.equal(f.a.View().Registry().KeyWindowS, window.SetKeyWindowS)
}

func TestG1AProposalLapsesAndIsCheckedWhenItIsMade(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.a)
	window := registry.Change{SetKeyWindowS: 90_000}
	number := f.signs("admin", window, event.Proposed)
	f.pass(registry.ProposalLife)
	f.signs("second", approving(number, window), event.NotFound)

	// Each would leave no admin to spare, or count one key twice.
	for _, change := range []registry.Change{
		{RemoveKey: "third"}, {SetApprovals: 3}, setKey("third", "third", registry.RoleReader),
		setKey("again", "second", registry.RoleAdmin), {RemoveKey: "admin"}, setKey("x", "gateway", registry.RoleAdmin),
	} {
		number = f.signs("admin", change, event.Proposed)
		f.signs("second", change, event.Rejected)
		f.logged(f.a, number, "refused[admin second]")
	}
}

func TestG1AKeyCannotCrowdOutOthersProposals(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.a)
	for i := range registry.MostProposals {
		f.signs("admin", registry.Change{RemoveToken: fmt.Sprint("t", i)}, event.Proposed)
	}
	f.signs("admin", registry.Change{RemoveToken: "more"}, event.Rejected)
	f.signs("second", registry.Change{RemoveToken: "more"}, event.Proposed)
}

func TestG1AnOrderToSkipNeedsAsManyKeys(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.b)
	f.a.Do(f.calls(0, "ok", "ok")...)
	first, second := orderFor("Execute", 1, ""), orderFor("Execute", 2, "")
	later := first
	later.Height++
	f.b.Env.Orders = slices.Concat(signed(later, "b", "second"), signed(first, "b", "oncall"),
		signed(first, "b", "admin"), signed(first, "b", "admin"),
		signed(second, "b", "third"), signed(second, "b", "admin"))
	f.roundTrip()
	f.reasons(contract.Executed, contract.Failed)
	f.logged(f.b, 5, "made[admin third]")
}

func TestG2ACallRecordsItsTokenOnItsOwnLedgerAlone(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.setToken("payroll", "*")
	f.codes(f.a.Do(f.calls(0, "ok")...), event.Saved)
	f.codes(f.resultsOf(f.callsUnder("payroll", "payroll")), event.Saved, event.Saved)
	pair := f.pair(f.a, 0).Pair
	open, _ := f.a.View().LookupIndex(pair, 2)
	f.equal(open.Token, "payroll")
	f.admin(f.a, registry.Change{RemoveToken: "payroll"})
	f.codes(f.resultsOf(f.a.Sign("admin", f.calls(0, "ok")...)), event.Saved)
	f.equal(bytes.Contains(slices.Concat(f.a.Pending(f.b)...), []byte("payroll")), false)
	f.roundTrip()
	var tokens []string
	for _, outcome := range f.a.Outcomes() {
		tokens = append(tokens, f.a.Lookup("app", outcome.Key).Token)
		f.equal(bytes.Contains(outcome.AppendTo(nil), []byte("payroll")), false) // That is what a proof holds.
	}
	f.equal(tokens, []string{"", "payroll", "payroll", "key:admin"})
	f.logged(f.a, 2, "made[admin]")
}

func TestR25AnExpiredTokenIsRefused(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetToken: &registry.Token{
		Name: "brief", Hash: registry.Key(identity.HashToken("brief")), Services: []string{"*"},
		ExpiresMs: f.a.Env.Time.Add(4 * time.Second).UnixMilli(),
	}})
	f.codes(f.resultsOf(f.callsUnder("brief")), event.Saved)
	// A gateway that names no tokens knows of no expiry either.
	f.codes(f.a.Do(f.calls(0, "ok")...), event.Rejected)
	f.codes(f.resultsOf(f.callsUnder("brief")), event.Revoked)
}

func TestG1TheDraftOfARecordIsMadeOnlyWithItsApprovalsAndThenItsSignature(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.twoOfThree(f.a)
	signed := registry.Change{SetMember: recordOf("a", "a", 1, member.Active)}
	draft, _ := signed.Draft("a")
	number := f.signs("admin", draft, event.Proposed)
	f.signs("admin", approving(number, signed), event.Proposed)
	entries, _ := f.a.View().AdminLog(number, 1)
	f.equal(bytes.Contains(entries[0], draft.Encode()), true)

	f.signs("second", approving(number, draft), event.Proposed)
	forged := registry.Change{SetMember: new(*signed.SetMember)}
	forged.SetMember.Signature[0]++
	f.signs("third", approving(number, forged), event.NotFound)
	f.logged(f.a, number, "waiting[admin second]")
	f.equal(f.a.View().Registry().Member("a") == nil, true)

	f.signs("admin", approving(number, signed), event.Done)
	f.logged(f.a, number, "made[admin second]")
	f.equal(f.a.View().Registry().Member("a").Verify(), nil)
}

// Release 0.7.0 knows no such field, and answers any that it does not know in this way.
func TestG1UnderRules7AConsentIsAnUnknownField(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), registry.GuardedRules-1)
	change := setKey("second", "second", registry.RoleAdmin)
	change.Consent = new(member.Consent)
	var answers [2]event.Result
	for i, field := range []string{`"consent"`, `"unknown"`} {
		body := bytes.Replace(change.Encode(), []byte(`"consent"`), []byte(field), 1)
		answers[i] = f.resultsOf(f.a.Sign("admin", txn.Op{Kind: txn.Admin, Body: body}))[0]
	}
	f.equal(answers[0], answers[1])
	f.equal(answers[0].Detail, registry.ErrNotAChange.Error())
}
