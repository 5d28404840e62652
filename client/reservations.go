package client

import "slices"

// reservations holds the Release functions of a worker's open votes, in index order for each pair.
type reservations map[pairName][]reservation

type reservation struct {
	index uint64
	// run is the number of the run that had the call, and early is as that said.
	run     uint64
	early   bool
	release func()
}

// releaseThrough is for the votes on calls that are decided.
func (r reservations) releaseThrough(pair pairName, index uint64) {
	open := r[pair]
	for len(open) > 0 && open[0].index <= index {
		open[0].release()
		open[0], open = reservation{}, open[1:]
	}
	if len(open) == 0 {
		delete(r, pair)
	} else {
		r[pair] = open
	}
}

// release undoes a pair's votes, the latest first.
func (r reservations) release(pair pairName) {
	for _, open := range slices.Backward(r[pair]) {
		open.release()
	}
	delete(r, pair)
}

func (r reservations) releaseAll() {
	for pair := range r {
		r.release(pair)
	}
}
