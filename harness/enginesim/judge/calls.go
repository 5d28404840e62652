package judge

import (
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// ResultFormat is how the service answers: with a call's payload, which is its key, and how many calls it has run on
// that lane. So a result shows any call that ran twice, out of order or not at all.
const ResultFormat = "%s is number %d"

// Calls checks that all that apps are told fits one history. No call has cause to be refused or rolled back.
type Calls struct {
	sent map[string]*call
	keys map[seat]string
}

type seat struct {
	lane  uint32
	index uint64
}

type call struct {
	seat
	// saved and settled are the heights, once known. It was not yet saved at absent, nor settled at open.
	saved, settled, absent, open uint64
}

// NewCalls returns a record of no calls.
func NewCalls() *Calls { return &Calls{sent: map[string]*call{}, keys: map[seat]string{}} }

// Send notes a call before it is first sent.
func (c *Calls) Send(key string, lane uint32) { c.sent[key] = &call{seat: seat{lane: lane}} }

// Saved takes any word that a call has an index.
func (c *Calls) Saved(key string, index, height uint64) error {
	sent := c.sent[key]
	if sent == nil {
		return fmt.Errorf("call %q is saved, and was never sent", key)
	}
	if sent.saved != 0 && (sent.index != index || sent.saved != height) {
		return fmt.Errorf("call %s has index %d in block %d, and also %d in block %d", key, sent.index, sent.saved,
			index, height)
	}
	sent.index, sent.saved = index, height
	if other := c.keys[sent.seat]; other != "" && other != key {
		return fmt.Errorf("calls %s and %s both have index %d", other, key, index)
	}
	c.keys[sent.seat] = key
	return sent.check(key)
}

// Status takes a look-up's answer, which claims to be true at a height.
func (c *Calls) Status(key string, height uint64, status *ferryv1.CallStatus) error {
	sent := c.sent[key]
	switch status.GetStage() {
	case ferryv1.Stage_STAGE_NOT_FOUND:
		sent.absent = max(sent.absent, height)
		return sent.check(key)
	case ferryv1.Stage_STAGE_SETTLED:
		if err := c.settle(key, status.GetIndex(), status.GetSettledHeight(), status.GetResult()); err != nil {
			return err
		}
	default:
		sent.open = max(sent.open, height)
	}
	return c.Saved(key, status.GetIndex(), status.GetSavedHeight())
}

func (c *Calls) settle(key string, index, height uint64, result []byte) error {
	if want := fmt.Sprintf(ResultFormat, key, index); string(result) != want {
		return fmt.Errorf("call %s ends with %q, not %q", key, result, want)
	}
	sent := c.sent[key]
	if sent.settled != 0 && sent.settled != height {
		return fmt.Errorf("call %s settles in block %d, and also in %d", key, sent.settled, height)
	}
	sent.settled = height
	return sent.check(key)
}

func (c *call) check(key string) error {
	if c.saved != 0 && c.saved <= c.absent {
		return fmt.Errorf("call %s is saved in block %d, and lost at %d", key, c.saved, c.absent)
	}
	if c.settled != 0 && c.settled <= c.open {
		return fmt.Errorf("call %s settles in block %d, and is open at %d", key, c.settled, c.open)
	}
	return nil
}

// Stream is one app's stream of every outcome.
type Stream struct {
	calls *Calls
	// last is by lane.
	last  map[uint32]uint64
	heard int
}

// NewStream is for a stream that starts at the first block.
func (c *Calls) NewStream() *Stream { return &Stream{calls: c, last: map[uint32]uint64{}} }

// Hear takes the stream's next outcome, from a block at a height.
func (s *Stream) Hear(height uint64, outcome *ferryv1.Outcome) error {
	lane, key, index := outcome.GetPair().GetLane(), outcome.GetKey(), outcome.GetIndex()
	if index != s.last[lane]+1 {
		return fmt.Errorf("lane %d streams outcome %d after %d", lane, index, s.last[lane])
	}
	s.last[lane] = index
	s.heard++
	if err := s.calls.Saved(key, index, outcome.GetSavedHeight()); err != nil {
		return err
	}
	return s.calls.settle(key, index, height, outcome.GetResult())
}

// Complete reports whether the stream has had the outcome of every call that was sent.
func (s *Stream) Complete() bool { return s.heard == len(s.calls.sent) }
