package relay

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/hold"
)

func idleStream(t *testing.T) *stream {
	ctx, abort := context.WithCancelCause(t.Context())
	t.Cleanup(func() { abort(nil) })
	return newStream(ctx, abort, func() time.Duration { return 1 },
		func(time.Duration) time.Duration { return 0 })
}

// R9: a destination that does not read fills a bounded queue, and a backlog leaves room for live routes.
func TestQueueIsBounded(t *testing.T) {
	s := idleStream(t)
	fill := func(size int) (count int) {
		for body := make([]byte, size); s.offer(offer{kind: deliveryOffer, bytes: body}); {
			count++
		}
		return count
	}
	if large, small := fill(1<<20), fill(smallBytes); large != 8 || small != 128 {
		t.Errorf("took %d large and %d small deliveries", large, small)
	}
}

// R12: a ledger takes a request's kinds in a fixed order, so no request may reorder a route's offers.
func TestRequestsKeepTheOrderOfOffers(t *testing.T) {
	s := idleStream(t)
	for i, kind := range []offerKind{
		announcementOffer, deliveryOffer, deliveryOffer, announcementOffer, deliveryOffer, announcementOffer,
	} {
		s.offer(offer{kind: kind, bytes: []byte{'a' + byte(i)}})
	}
	var got []byte
	for request := s.take(); request != nil; request = s.take() {
		for _, announcement := range request.GetAnnouncements() {
			got = append(got, announcement...)
		}
		for _, delivery := range request.GetDeliveries() {
			got = append(got, delivery...)
		}
		got = append(got, '|')
	}
	if string(got) != "abc|de|f|" {
		t.Errorf("got %s", got)
	}
}

func TestTheEndOfAWatchAsksForNothingAndIsTacitOnlyWhereNodesHold(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Second} {
		s := idleStream(t)
		s.reading.Store(&reading{Timetable: hold.Timetable{Interval: interval}})
		s.watchIncoming("a", ledgerv1.Interest_INTEREST_UNSPECIFIED)
		request := s.take()
		if len(request.GetIncoming()) != 1 || request.GetEcho() != 0 || request.GetTacit() != (interval > 0) {
			t.Errorf("with an interval of %v, the request is %v", interval, request)
		}
	}
}

// R16: an answer may wait behind a large read, which giving up the stream would cancel.
func TestAStreamIsGivenUpOnlyWhenItsConnectionStops(t *testing.T) {
	s, now, moved := idleStream(t), time.Second, int64(0)
	s.now, s.moved = func() time.Duration { return now }, func() int64 { return moved }
	for ; now < time.Hour; now, moved = now+2*time.Second, moved+16<<10 {
		s.probe()
	}
	if s.ctx.Err() != nil {
		t.Fatal("it was given up while bytes came")
	}
	for range 4 {
		s.probe()
		now += 2 * time.Second
	}
	if s.ctx.Err() == nil {
		t.Error("it outlasted its silence")
	}
}

// R16: so may the greeting. A node that sends other bytes for ever does not keep the relay.
func TestAGreetingIsAwaitedForLongerWhileItsConnectionMoves(t *testing.T) {
	for moving, want := range map[time.Duration]time.Duration{
		0:                greetingTimeout,
		40 * time.Second: 40*time.Second + greetingTimeout,
		time.Hour:        greetingTimeout + echoTimeout,
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := idleStream(t), time.Now()
			s.moved = func() int64 { return int64(min(time.Since(began), moving).Seconds()) * 5 << 10 }
			s.expectGreeting(s.ctx)
			if took := time.Since(began); took != want || s.ctx.Err() == nil {
				t.Errorf("with bytes for %v, it waited for %v, and ended with %v", moving, took, s.ctx.Err())
			}
		})
	}
}

func TestR9ASmallDeliveryPassesOnlyAnotherRoutesBacklog(t *testing.T) {
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	s := newStream(ctx, abort, func() time.Duration { return 1 }, func(time.Duration) time.Duration { return 0 })
	for i, source := range []string{"b", "a", "a", "b", "b", "a"} {
		size := map[bool]int{true: smallBytes + 1, false: 1}[i < 3]
		s.offer(offer{kind: deliveryOffer, source: source, bytes: bytes.Repeat([]byte{'0' + byte(i)}, size)})
	}
	order := ""
	for _, delivery := range s.take().GetDeliveries() {
		order += string(delivery[:1])
	}
	if order != "034125" {
		t.Errorf("they went in the order %s", order)
	}
}
