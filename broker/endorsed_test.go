package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// club is ledger b, whose peers a, x, y and z may endorse.
type club struct {
	*fixture
	number uint64
}

func newClub(t *testing.T, rules uint32) *club {
	c := &club{newFixtureUnder(t, brokertest.Terms(), rules), 1}
	c.admin(c.b, registry.Change{SetMember: recordOf("a", "a", 1, member.Active)})
	for _, name := range []string{"x", "y", "z"} {
		c.approve(name)
	}
	return c
}

func (c *club) approve(name string) {
	_, root := brokertest.Validators(name)
	peer := registry.Peer{Name: name, Root: root, Send: brokertest.Terms(), Accept: brokertest.Terms()}
	c.admin(c.b, registry.Change{SetPeer: &peer})
	c.admin(c.b, registry.Change{SetMember: recordOf(name, name, 1, member.Active)})
}

func twoOf(names ...string) registry.Change {
	return registry.Change{SetEndorsers: &registry.Endorsers{Members: names, Need: 2, Accept: brokertest.Terms()}}
}

func (c *club) endorsement() member.Endorsement {
	_, root := brokertest.Validators("new")
	return member.Endorsement{
		Record: recordOf("new", "new", 0, member.Active, "new.relay"), Root: root, Accepts: brokertest.Terms().Stated(),
		UntilMs: c.b.Env.Time.Add(member.EndorsementLasts).UnixMilli(),
	}
}

// publish brings the ledger an endorser's next record, as any relay would.
func (c *club) publish(endorser string, standing member.Standing, endorsements ...member.Endorsement) {
	c.Helper()
	c.number++
	record := recordOf(endorser, endorser, c.number, standing)
	record.Append(member.Appendix{Endorsements: endorsements})
	record.Sign(brokertest.Key(endorser))
	c.equal(c.b.Step(record.Encode()).Errors[0], nil)
}

func (c *club) admitted() *member.Record { return c.b.View().Registry().Member("new") }

// R20.
func TestEnoughEndorsersAdmitANewcomer(t *testing.T) {
	c := newClub(t, broker.NewestRules)
	c.admin(c.b, twoOf("a", "x", "y"))
	e := c.endorsement()
	c.publish("a", member.Active, e)
	c.publish("z", member.Active, e)
	c.equal(c.admitted() == nil, true)

	e.Record = recordOf("new", "new", 4, member.Active, "new.later")
	c.publish("x", member.Active, e)
	c.equal(c.admitted().Number, uint64(4))
	r := c.b.View().Registry()
	c.equal(*r.Peer("new"),
		registry.Peer{Name: "new", Root: e.Root, Send: brokertest.Terms(), Accept: brokertest.Terms()})
	c.equal(r.Relays[len(r.Relays)-1].Name, "new.later")
}

// R20: the ledger lacks a's latest record, as when it has not approved a's new key.
func TestARecordThatTheLedgerLacksCostsOnlyItsOwnEndorsersWord(t *testing.T) {
	c := newClub(t, broker.NewestRules)
	c.admin(c.b, twoOf("a", "x", "y"))
	c.publish("a", member.Active, c.endorsement())
	for _, endorser := range []string{"x", "y"} {
		c.equal(c.admitted() == nil, true)
		record := recordOf(endorser, endorser, 9, member.Active)
		record.Append(member.Appendix{
			Endorsements: []member.Endorsement{c.endorsement()}, Seen: map[string]uint64{"a": c.number + 1},
		})
		record.Sign(brokertest.Key(endorser))
		c.equal(c.b.Step(record.Encode()).Errors[0], nil)
	}
	c.equal(c.admitted() != nil, true)
}

func TestEndorsementsCountOnlyOnceTheAdminHasChosen(t *testing.T) {
	for _, rules := range []uint32{broker.OldestRules, broker.NewestRules} {
		c := newClub(t, rules)
		c.publish("a", member.Active, c.endorsement())
		c.publish("x", member.Active, c.endorsement())
		for _, bad := range []registry.Change{twoOf("a"), twoOf("a", "a"), twoOf("a", "b"), twoOf("a", "nobody")} {
			c.equal(c.b.Admin(bad).Code, event.Rejected)
		}
		c.equal(c.admitted() == nil, true)
		c.b.Admin(twoOf("a", "x"))
		c.equal(c.admitted() != nil, true)
	}
}

func TestEndorsementsThatAdmitNobody(t *testing.T) {
	alike := func(edit func(*member.Endorsement)) func(*club, *member.Endorsement) {
		return func(c *club, e *member.Endorsement) { edit(e); c.publish("a", member.Active, *e) }
	}
	// Each comes after a has endorsed, and before x does.
	for name, between := range map[string]func(*club, *member.Endorsement){
		"withdrawn":        func(c *club, _ *member.Endorsement) { c.publish("a", member.Active) },
		"endorser leaving": func(c *club, e *member.Endorsement) { c.publish("a", member.Retiring, *e) },
		"endorser dropped": func(c *club, _ *member.Endorsement) { c.admin(c.b, registry.Change{DropRecord: "a"}) },
		"endorser unnamed": func(c *club, _ *member.Endorsement) { c.admin(c.b, twoOf("x", "y")) },
		"endorser suspended": func(c *club, _ *member.Endorsement) {
			peer := *c.b.View().Registry().Peer("a")
			peer.Suspended = true
			c.admin(c.b, registry.Change{SetPeer: &peer})
		},
		"endorser frozen": func(c *club, _ *member.Endorsement) {
			c.a.Do(c.calls(0, "ok")...)
			c.b.Receive(c.a)
			c.freezes(c.otherHistory(c.a.Env.Time, 1)[0])
		},
		"turned off": func(c *club, _ *member.Endorsement) {
			c.admin(c.b, registry.Change{SetEndorsers: new(registry.Endorsers)})
		},
		"expired": func(c *club, e *member.Endorsement) {
			c.b.Env.Time = c.b.Env.Time.Add(member.EndorsementLasts)
			*e = c.endorsement()
		},
		"given twice": func(c *club, e *member.Endorsement) {
			c.publish("a", member.Active, *e, *e)
			e.UntilMs = 0
		},
		"other root":  func(_ *club, e *member.Endorsement) { _, e.Root = brokertest.Validators("thief") },
		"other terms": func(_ *club, e *member.Endorsement) { e.Accepts[3]++ },
		"other key":   func(_ *club, e *member.Endorsement) { e.Record = recordOf("new", "thief", 1, member.Active) },
		"other first": func(_ *club, e *member.Endorsement) { e.Record = recordOf("new", "new", 0, member.Active) },
		"forged later": func(_ *club, e *member.Endorsement) {
			e.Record = recordOf("new", "new", 1, member.Active)
			e.Record.Number++
		},
		"everlasting": alike(func(e *member.Endorsement) { e.UntilMs += member.EndorsementLasts.Milliseconds() }),
		"bad root":    alike(func(e *member.Endorsement) { e.Root.Data = nil }),
		"bad terms":   alike(func(e *member.Endorsement) { clear(e.Accepts[:]) }),
		"retired":     alike(func(e *member.Endorsement) { e.Record = recordOf("new", "new", 1, member.Retired) }),
		"own name":    alike(func(e *member.Endorsement) { e.Record = recordOf("b", "new", 1, member.Active) }),
		"nested name": alike(func(e *member.Endorsement) { e.Record = recordOf("y.x", "new", 1, member.Active) }),
		"peer's name": alike(func(e *member.Endorsement) { e.Record = recordOf("y", "new", 9, member.Active) }),
		"removed before": func(c *club, _ *member.Endorsement) {
			c.approve("new")
			c.admin(c.b, registry.Change{DropRecord: "new"})
		},
		"removed before, with only relays": func(c *club, _ *member.Endorsement) {
			c.admin(c.b, registry.Change{SetMember: recordOf("new", "old", 1, member.Active, "new.old")})
			c.admin(c.b, registry.Change{RemoveRelay: "new.old"})
			c.admin(c.b, registry.Change{DropRecord: "new"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClub(t, broker.NewestRules)
			c.admin(c.b, twoOf("a", "x"))
			e := c.endorsement()
			c.publish("a", member.Active, e)
			between(c, &e)
			before := c.b.View().Registry()
			c.publish("x", member.Active, e)
			after := c.b.View().Registry()
			c.equal(c.admitted() == nil, true)
			c.equal([]any{after.Peers, after.Relays, len(after.Members), after.Member("y")},
				[]any{before.Peers, before.Relays, len(before.Members), before.Member("y")})
		})
	}
}
