package ledger

// HasHeard reports whether KeepUp has had a block from enough nodes.
func (c *Client) HasHeard() bool { return c.believedOf(func(b beat) int64 { return b.stepsPerS }) > 0 }
