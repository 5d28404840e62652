package relay

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/sweep"
)

func announcementOf(ledger string, number uint64, padding int) []byte {
	claim := route.Claim{Topic: route.KeyTopic, Ledger: ledger, Value: route.Key{Number: number}.Append(nil)}
	proof := route.Commit([][]byte{claim.Statement()}).Prove(0, make([]byte, padding))
	return route.EncodeAnnouncement(nil, proof.Append(nil))
}

func linksOf(t *testing.T, names ...string) (*relay, *view) {
	r := &relay{start: time.Now(), config: Config{Logger: slog.New(slog.DiscardHandler)}}
	v := &view{links: map[string]*link{}}
	for _, name := range names {
		v.links[name] = &link{relay: r, name: name}
		v.links[name].stream.Store(idleStream(t))
	}
	r.view.Store(v)
	return r, v
}

func TestR19ARelayPassesOnOnlyALedgersOwnAnnouncement(t *testing.T) {
	_, v := linksOf(t, "a")
	l, sound := v.links["a"], announcementOf("a", 1, 0)
	for name, bad := range map[string][]byte{
		"garbled": append([]byte{7}, sound[1:]...), "another's": announcementOf("b", 1, 0),
		"oversized": announcementOf("a", 1, limit.AnnouncementBytes),
	} {
		if l.hearAnnouncement(bad) == nil || l.announced.get() != nil {
			t.Errorf("it took one that is %s", name)
		}
	}
	if err := l.hearAnnouncement(sound); err != nil || len(l.announced.get()) != len(sound) {
		t.Errorf("it did not take a sound one: %v", err)
	}
}

func TestR19AFloodOfAnnouncementsIsThinnedToItsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a announced
		var passed atomic.Int64
		for i := range 10_000 {
			a.set([]byte{byte(i)}, func() { passed.Add(1) })
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(time.Second); passed.Load() > 64 || a.get()[0] != 9999%256 {
			t.Errorf("%d were passed on in 10 s, and the last is %v", passed.Load(), a.get())
		}
	})
}

func TestR19ASweepTakesANewKeyToRoutesThatNobodyWatches(t *testing.T) {
	_, v := linksOf(t, "a", "b")
	for number, want := range []int{0, 1} {
		if err := v.links["b"].hearAnnouncement(announcementOf("b", uint64(number), 0)); err != nil {
			t.Fatal(err)
		}
		v.spreadKey(v.links["b"])
		v.spreadKey(v.links["b"])
		if got := len(v.links["a"].stream.Load().take().GetAnnouncements()); got != want {
			t.Errorf("key %d was offered %d times", number, got)
		}
	}
}

func TestR16AFalseEchoMakesNoRoundTrip(t *testing.T) {
	s, now := idleStream(t), time.Hour
	s.now = func() time.Duration { return now }
	s.probe()
	sent := time.Duration(s.take().GetEcho())
	now += time.Millisecond
	if s.heard(1) || s.heard(now) || !s.heard(sent) || s.roundTrip() != time.Millisecond {
		t.Fatalf("the round trip is %v", s.roundTrip())
	}
	// Nor can a node make it as long as it likes by answering late.
	for range 100 {
		s.probe()
		sent, now = time.Duration(s.take().GetEcho()), now+time.Minute
		s.heard(sent)
	}
	if s.roundTrip() != maxRoundTrip {
		t.Errorf("late answers made it %v", s.roundTrip())
	}
}

func TestR16ADistantSourceDelaysNoOthersRecheck(t *testing.T) {
	const ms = time.Millisecond
	near, next := graced{nil, 100 * ms, 200 * ms}, graced{nil, 150 * ms, 300 * ms}
	far := graced{nil, 9 * time.Second, 18 * time.Second}
	if at := nextRecheck([]graced{far, near, next}); at != 150*ms {
		t.Errorf("the recheck is at %v", at)
	}
}

func TestR16SlowLedgersStrainOnlyTheirOwnRoutes(t *testing.T) {
	const late = 3 * time.Second
	r, v := linksOf(t, "a", "b", "slow", "slower")
	r.start = r.start.Add(-time.Minute)
	now := r.now()
	v.links["slow"].delay.set(now, late)
	v.links["slower"].delay.set(now, late)
	if got := r.strainOn(now, ends{v.links["a"], v.links["slow"]}); got != late {
		t.Errorf("a slow route's strain is %v", got)
	}
	_, grace := r.overdue(v, v.links["b"], &sweep.Lag{Source: "a", Head: 1}, now)
	if got := r.strainOn(now, ends{v.links["a"], v.links["b"]}); got != 0 || grace > time.Second {
		t.Errorf("a healthy route's strain is %v, and its grace %v", got, grace)
	}
	if swept := v.prompt(now).links; len(swept) != 2 || swept["a"] == nil || swept["b"] == nil {
		t.Errorf("a relay that rests still sweeps %v", swept)
	}
}

// With no echo, an audit would never find that the node ignores what it is given.
func TestR16ANodeThatTalksButNeverEchoesIsLeft(t *testing.T) {
	for _, echoes := range []bool{true, false} {
		s, now := idleStream(t), time.Second
		s.now = func() time.Duration { return now }
		for ; now < 2*echoTimeout; now += time.Second {
			s.probe()
			if sent := time.Duration(s.take().GetEcho()); echoes {
				s.heard(sent)
			}
			s.heard(0)
		}
		if kept := s.ctx.Err() == nil; kept != echoes {
			t.Errorf("with echoes %t, the stream is kept: %t", echoes, kept)
		}
	}
}
