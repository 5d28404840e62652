package quota

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

const mib = 1 << 20

// fill has new requests take a MiB each and wait for their app, until one is refused. It returns how many did.
func fill(m *Memory, token *Holdings, connection func(int) string) (taken int) {
	for ; taken < 1000; taken++ {
		h := &Holder{Memory: m, Token: token, Connection: connection(taken), Streaming: true}
		release, ok := h.Take(nil, mib)
		if !ok {
			break
		}
		h.Cut = func() { go release() }
		h.Sending(mib)
	}
	return taken
}

func one(int) string { return "one" }

func many(i int) string { return fmt.Sprint(i) }

func TestATokenTakesHalfOfTheMemoryAndAConnectionHalfOfThat(t *testing.T) {
	m, token := &Memory{Limit: 256 * mib}, new(Holdings)
	first, rest, other := fill(m, token, one), fill(m, token, many), fill(m, new(Holdings), many)
	if first != 65 || first+rest != 129 || other != 64 {
		t.Errorf("a connection took %d MiB, its siblings %d, and another token %d", first, rest, other)
	}
}

func TestAThingOfAnySizeIsLetInAloneAndChargedOnce(t *testing.T) {
	m, token, block := &Memory{Limit: 256 * mib}, new(Holdings), new(int)
	var releases []func()
	for range 3 {
		h := &Holder{Memory: m, Token: token}
		release, ok := h.Take(block, 300*mib)
		small, also := h.Take(nil, 0)
		if !ok || !also {
			t.Fatal("a request could not use the block that its token has")
		}
		releases = append(releases, release, small)
	}
	if _, ok := (&Holder{Memory: m, Token: token}).Take(new(int), mib); ok || m.used != 300*mib {
		t.Errorf("%d bytes are charged, and another block was let in: %v", m.used, ok)
	}
	if !(&Holder{Memory: m, Token: new(Holdings)}).HasRoom() {
		t.Error("another token is kept out")
	}
	for _, release := range releases {
		release()
	}
	if m.used != 0 || len(token.byConnection) != 0 || len(token.all.holders) != 0 {
		t.Errorf("with nothing held, %d bytes are charged to %+v", m.used, token)
	}
}

func TestOnlyStalledMessagesAreCutAndNotForTheirLike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, token := &Memory{Limit: 256 * mib}, new(Holdings)
		fill(m, token, one)
		hasRoom := func(streaming bool) bool {
			h := &Holder{Memory: m, Token: token, Connection: "one", Streaming: streaming}
			h.HasRoom()
			synctest.Wait()
			return h.HasRoom()
		}
		if hasRoom(false) {
			t.Error("messages were cut before they had stalled")
		}
		if time.Sleep(time.Minute); hasRoom(true) {
			t.Error("a stream on a slow link has cut its neighbours")
		}
		if !hasRoom(false) {
			t.Error("unread streams keep out the request that their app waits for")
		}
	})
}
