package rpcserver

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAMessageThatHasBegunMustKeepComing(t *testing.T) {
	message := []byte{0, 0, 0, 0, 2, 'h', 'i'}
	type piece struct {
		after time.Duration
		data  []byte
	}
	repeat := func(count int, p piece) (pieces []piece) {
		for range count {
			pieces = append(pieces, p)
		}
		return pieces
	}
	for name, test := range map[string]struct {
		streaming, stalls bool
		pieces            []piece
	}{
		"no body":        {false, true, []piece{{time.Hour, message}}},
		"half a body":    {false, true, []piece{{0, make([]byte, 1<<20)}, {stallWait + 1, message}}},
		"a drip":         {false, true, repeat(20, piece{time.Second, message})},
		"a slow link":    {false, false, repeat(100, piece{time.Second, make([]byte, slowestBytes)})},
		"a quiet stream": {true, false, repeat(3, piece{time.Hour, message})},
		"a stream in pieces": {
			true, false, []piece{
				{0, message[:3]}, {time.Second, append(message[3:], message...)}, {time.Hour, message},
			},
		},
		"half a length":       {true, true, []piece{{0, message}, {0, message[:3]}, {time.Hour, message[3:]}}},
		"half of one message": {true, true, []piece{{0, message[:6]}, {time.Hour, message[6:]}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			from, to := io.Pipe()
			sent := make(chan struct{})
			go func() {
				defer close(sent)
				defer to.Close()
				for _, p := range test.pieces {
					time.Sleep(p.after)
					_, _ = to.Write(p.data)
				}
			}()
			alone := newLink("", new(atomic.Int64))
			_, err := io.ReadAll(newTimedBody(from, test.streaming, alone, func() { from.Close() }))
			if errors.Is(err, ErrStalled) != test.stalls || err != nil && !test.stalls {
				t.Errorf("%s: %v", name, err)
			}
			<-sent
		})
	}
}
