package ledger

import (
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

const (
	// withholdTolerance is how long the node in use may take over a block that the ledger is known to have.
	withholdTolerance = 2 * lagTolerance
	// planSlack is how much later than the others a sound node may plan a cut.
	planSlack = 10 * time.Millisecond
	// busySlack lets the first node with a block say that it took long, before the others can bear that out.
	busySlack = time.Second
)

// pulse is what KeepUp hears from all the nodes. It bounds what the node in use can do with what nothing proves:
// its silence, its speed and its plan.
type pulse struct {
	listening atomic.Bool

	mu sync.Mutex
	// beats are by node.
	beats []beat
	// height is the believed one, and awaited the block that a follower is waiting for, or zero.
	height, awaited uint64
	late            func()
	// extra is added to the tolerance.
	extra    time.Duration
	timer    *time.Timer
	patience tolerance
}

// A beat is the last that one node said of itself.
type beat struct {
	steps, stepsPerS, busyUs int64
	// cut is a planned one, and interval the time to the next. That is zero if it told no plan.
	cut      time.Time
	interval time.Duration
}

func (p *pulse) hear(node int, response *ledgerv1.FollowResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := &p.beats[node]
	b.stepsPerS, b.busyUs = signed(response.GetBlock().GetStepsPerS()), response.GetBlock().GetBusyUs()
	b.steps = signed(response.GetBlock().GetSteps())
	if cuts := response.GetCutsInUs(); len(cuts) > 1 {
		b.cut = time.Now().Add(time.Duration(cuts[0]) * time.Microsecond)
		b.interval = time.Duration(cuts[1]-cuts[0]) * time.Microsecond
	}
}

// reach notes the believed height.
func (p *pulse) reach(height int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.height = uint64(max(0, height))
	p.arm()
}

// await calls late if the ledger has had a block for too long before the caller says that it has arrived.
func (p *pulse) await(height uint64, extra time.Duration, late func()) (arrived func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaited, p.extra, p.late = height, extra, late
	p.arm()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.timer != nil && !p.timer.Stop() {
			p.patience.exceeded(p.patience.of(withholdTolerance))
		}
		p.awaited, p.timer = 0, nil
	}
}

func (p *pulse) arm() {
	if owed := p.awaited != 0 && p.awaited <= p.height; owed && p.timer == nil {
		p.timer = time.AfterFunc(p.patience.of(withholdTolerance)+p.extra, p.late)
	}
}

// believedOf is believed, for a figure of each node's beat.
func (c *Client) believedOf(figure func(beat) int64) int64 {
	c.pulse.mu.Lock()
	defer c.pulse.mu.Unlock()
	figures := make([]int64, len(c.nodes))
	for node, b := range c.pulse.beats {
		figures[node] = figure(b)
	}
	return c.believed(figures)
}

// temper keeps a node from having calls refused, by saying that the ledger is far slower than the others find it.
func (c *Client) temper(block *ledgerv1.Block) {
	block.StepsPerS = max(block.StepsPerS, uint64(c.believedOf(func(b beat) int64 { return b.stepsPerS }))/2)
	block.BusyUs = min(block.BusyUs, 2*c.believedOf(func(b beat) int64 { return b.busyUs })+busySlack.Microseconds())
	// The others may still be at the block before, which may have been larger.
	block.Steps = max(block.Steps, uint64(max(0, c.believedOf(func(b beat) int64 { return b.steps })))/4)
}

// temperPlan keeps a node from having calls held past their block, by naming later cuts than the others do. It
// returns no plan while too few have told one. The node made its plan after the time sent.
func (c *Client) temperPlan(sent time.Time, cutsInMicros []int64) []int64 {
	for i := range cutsInMicros {
		latest := c.believedOf(func(b beat) int64 {
			if b.interval <= 0 {
				return -1
			}
			next := (b.cut.Sub(sent)%b.interval + b.interval) % b.interval
			return (next + time.Duration(i)*b.interval + planSlack).Microseconds()
		})
		if latest < 0 {
			return nil
		}
		cutsInMicros[i] = min(cutsInMicros[i], latest)
	}
	return cutsInMicros
}
