package connect

import "sync"

// Drains gives each pair that has work a goroutine of its own, so that no pair waits for another.
type Drains struct {
	// Drain does all of a pair's work. It never runs twice at once for one pair.
	Drain func(pair string)

	mu sync.Mutex
	// again has each pair that is being drained, and whether it was woken meanwhile.
	again   map[string]bool
	running sync.WaitGroup
}

// Wake has Drain begin for the pair, at once or when its present run ends.
func (d *Drains) Wake(pair string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.again == nil {
		d.again = map[string]bool{}
	}
	_, running := d.again[pair]
	if d.again[pair] = true; !running {
		d.running.Go(func() {
			for d.next(pair) {
				d.Drain(pair)
			}
		})
	}
}

func (d *Drains) next(pair string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	woken := d.again[pair]
	if d.again[pair] = false; !woken {
		delete(d.again, pair)
	}
	return woken
}

// Wait returns when no Drain runs.
func (d *Drains) Wait() { d.running.Wait() }
