package mempool

// Resized returns the pool with the capacity of another configuration, and is the last use of this one. Candidates
// that are being verified still read the old configuration, so that is not changed in place.
func (p *Pool) Resized(config Config) *Pool {
	if config.BlockSteps == p.config.BlockSteps && config.BlockBytes == p.config.BlockBytes {
		return p
	}
	resized := *p
	resized.config = config
	return &resized
}
