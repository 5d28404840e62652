package route

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
)

// RotationBytes is the size of the rotations in a delivery whose chain holds.
func (d *Delivery) RotationBytes() (size int) {
	chain, _ := d.hash()
	for i := range chain {
		size += len(chain[i].rotation)
	}
	return size
}

// HasCalls reports whether any of a delivery's messages is a call.
func (d *Delivery) HasCalls() bool { return d.Has(Call) }

// Has reports whether any of a delivery's messages is of one of some kinds.
func (d *Delivery) Has(kinds ...Kind) bool {
	for _, body := range d.Bodies {
		for r := codec.NewReader(Unsalted(body)); r.Len() > 0 && r.Err() == nil; {
			if slices.Contains(kinds, ReadMessage(&r).Kind) {
				return true
			}
		}
	}
	return false
}
