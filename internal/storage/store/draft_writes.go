package store

// Writes returns the block's writes in pieces, which together are what Apply takes. They never change.
func (d *Draft) Writes() [][]byte { return d.pack().writes.parts() }
