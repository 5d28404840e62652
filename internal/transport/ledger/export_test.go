package ledger

// HasHeard reports whether KeepUp has had a block from enough nodes.
func (c *Client) HasHeard() bool { return c.believedOf(func(b beat) int64 { return b.stepsPerS }) > 0 }

// EndQuarantines does what a minute would.
func (c *Client) EndQuarantines() {
	for id := range c.tastings.open {
		c.tastings.change(id, func(t *tasting) { t.since = t.since.Add(-quarantine) })
	}
}

// LoneBytes is how much of a block one node can make a client hold.
const LoneBytes = loneBytes
