package rpcserver

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/rpc"
)

// heldStream is a relay's stream, on a connection of its own.
type heldStream struct {
	*payer
	mux.Admission
	bytes int
}

func openStream(t *testing.T, a *accounts, owner string, relay byte, bytes int) heldStream {
	conn, _ := net.Pipe()
	s, key := heldStream{payer: &payer{Conn: conn}, bytes: bytes}, identity.PublicKey{1, relay}
	copy(key[2:], owner)
	var err error
	s.Admission, err = a.admit(context.WithValue(t.Context(), payerKey{}, s.payer), key,
		Claim{Known: true, Bytes: 16 << 20, Owner: owner})
	if err != nil {
		t.Fatal(err)
	}
	s.Hold(bytes)
	return s
}

func TestFaultyRelaysAreBoundedTogetherAndCostNoSoundOneItsStream(t *testing.T) {
	for members, bound := range map[int]int{1: 128 << 20, 10: 256 << 20} {
		a := &accounts{byKey: map[identity.PublicKey]*account{}}
		sound := []heldStream{openStream(t, a, "sound", 16, 4<<20), openStream(t, a, "faulty-0", 16, 1<<20)}
		for relay := range 300 {
			sound = append(sound, openStream(t, a, fmt.Sprint("idle-", relay/16), byte(relay%16), 0))
		}
		var faulty []heldStream
		for stream := range members * 16 * 8 {
			owner, relay := fmt.Sprint("faulty-", stream%members), byte(stream/members%16)
			faulty = append(faulty, openStream(t, a, owner, relay, 8<<20))
		}
		held := 0
		for _, s := range faulty {
			if !s.evicted {
				held += s.bytes
			}
		}
		if held > bound || held < bound*3/4 {
			t.Errorf("the relays of %d members hold %d MiB", members, held>>20)
		}
		for i, s := range sound {
			if s.evicted {
				t.Errorf("beside %d faulty members, sound relay %d has lost its stream", members, i)
			}
		}
		for _, s := range append(sound, faulty...) {
			s.Refund()
			s.Hold(-s.bytes) // A stream's receiver may outlast its handler.
		}
		if a.held.bytes != 0 || len(a.held.parts) != 0 {
			t.Errorf("with no call left, %d owners hold %d bytes", len(a.held.parts), a.held.bytes)
		}
	}
}

// Seven members that list each other's keys have 127 accounts. They also list the sound relay's key.
func TestMembersThatListEachOthersKeysCostNoSoundRelayItsStream(t *testing.T) {
	a := &accounts{byKey: map[identity.PublicKey]*account{}}
	sound := openStream(t, a, "0 1 2 3 4 5 6 sound", 0, 4<<20)
	for set := 1; set < 1<<7; set++ {
		var listers []string
		for member := range 7 {
			if set>>member&1 == 1 {
				listers = append(listers, strconv.Itoa(member))
			}
		}
		openStream(t, a, strings.Join(listers, " "), 0, 3<<20)
	}
	if sound.evicted || a.held.bytes > allOwnersBytes {
		t.Errorf("relays hold %d MiB, and the sound one has lost its stream: %v", a.held.bytes>>20, sound.evicted)
	}
}

func TestManyFaultyAccountsCostNoSoundRelayItsStream(t *testing.T) {
	a := &accounts{byKey: map[identity.PublicKey]*account{}}
	sound := openStream(t, a, "sound", 0, 4<<20)
	for owner := range 127 {
		openStream(t, a, fmt.Sprint("faulty-", owner), 0, 3<<20)
	}
	if sound.evicted || a.held.bytes > allOwnersBytes {
		t.Errorf("relays hold %d MiB, and the one with the largest delivery has lost its stream: %v", a.held.bytes>>20,
			sound.evicted)
	}
}

func TestFaultyAccountsThatKeepTheMemoryFullKeepNoLargeDeliveryOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &accounts{byKey: map[identity.PublicKey]*account{}}
		faulty := make([]heldStream, 127)
		crowdFor := func(seconds int) {
			for range seconds {
				for owner, s := range faulty {
					if s.payer == nil || s.evicted {
						faulty[owner] = openStream(t, a, fmt.Sprint("faulty-", owner), 0, 3<<20)
					}
				}
				time.Sleep(time.Second)
			}
		}
		for delivery := range 10 {
			crowdFor(20)
			sound := openStream(t, a, "sound", 0, 8<<20)
			if crowdFor(2); sound.evicted || a.held.bytes > allOwnersBytes {
				t.Errorf("relays hold %d MiB, and delivery %d was cut: %v", a.held.bytes>>20, delivery, sound.evicted)
			}
			sound.Refund()
		}
	})
}

func TestTheRelaysOfOneMemberAreBoundedTogetherOverHTTP(t *testing.T) {
	f := &fixture{t: t, newClient: rpc.NewClient}
	metered(t, f, 100, "member")
	ended := make(chan error, 4)
	for range cap(ended) {
		stream, err := f.dial(identity.NewKey()).CallClientStream(t.Context(), linger)
		f.must(err)
		t.Cleanup(func() { _ = stream.Close() })
		if err := stream.Receive(new(blob)); err != nil {
			return // The newest was closed.
		}
		go func() { ended <- stream.Receive(new(blob)) }()
	}
	select {
	case err := <-ended:
		if err == nil {
			t.Error("a call got a second answer")
		}
	case <-time.After(time.Minute):
		t.Error("four calls of a quarter of the bound each are all open")
	}
}
