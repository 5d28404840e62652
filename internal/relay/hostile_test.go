package relay

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

func announcementOf(ledger string, number uint64, padding int) []byte {
	claim := route.Claim{Topic: route.KeyTopic, Ledger: ledger, Value: route.Key{Number: number}.Append(nil)}
	proof := route.Commit([][]byte{claim.Statement()}).Prove(0, make([]byte, padding))
	return route.EncodeAnnouncement(nil, proof.Append(nil))
}

func linksOf(t *testing.T, names ...string) *relay {
	r := &relay{start: time.Now(), config: Config{Logger: slog.New(slog.DiscardHandler)}}
	r.links = map[string]*link{}
	for _, name := range names {
		r.links[name] = &link{relay: r, name: name}
		r.links[name].stream.Store(idleStream(t))
	}
	return r
}

func TestR19ARelayPassesOnOnlyALedgersOwnAnnouncement(t *testing.T) {
	r := linksOf(t, "a")
	l, sound := r.links["a"], announcementOf("a", 1, 0)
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
			a.set([]byte{byte(i)}, func(bool) { passed.Add(1) })
			time.Sleep(time.Millisecond)
		}
		if time.Sleep(time.Second); passed.Load() > 64 || a.get()[0] != 9999%256 {
			t.Errorf("%d were passed on in 10 s, and the last is %v", passed.Load(), a.get())
		}
	})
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

func TestR16SlowLedgersStrainOnlyTheirOwnRoutes(t *testing.T) {
	const late = 3 * time.Second
	r := linksOf(t, "a", "b", "slow", "slower")
	r.start = r.start.Add(-time.Minute)
	now := r.now()
	r.links["slow"].delay.set(now, late)
	r.links["slower"].delay.set(now, late)
	if got := r.strainOn(now, ends{r.links["a"], r.links["slow"]}); got != late {
		t.Errorf("a slow route's strain is %v", got)
	}
	if got := r.strainOn(now, ends{r.links["a"], r.links["b"]}); got != 0 {
		t.Errorf("a healthy route's strain is %v", got)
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
