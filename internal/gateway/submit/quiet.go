package submit

// callers tells a jammed flow's quiet services from those that flood it, so that only the floods are refused.
type callers struct {
	// offered counts each service's calls, and fades like the pace.
	offered map[*Usage]float64
	// ceiling is the most calls that may be open if a rare call is to pass the limit. Floods get nothing above the
	// limit, so it is met only if quiet services alone overload the flow.
	ceiling int
}

// sparable is the part of the calls that pass in a stay which is divided equally among the services.
func sparable(passing int) float64 { return float64(passing) * 3 / 4 }

// offer counts a call, and reports whether its service is quiet. An equal part may be less than one call, so a service
// that has hardly called is quiet too.
func (c *callers) offer(service *Usage, open, passing int) bool {
	if c.offered == nil {
		c.offered = map[*Usage]float64{}
	}
	c.offered[service]++
	offered := c.offered[service]
	if offered <= sparable(passing)/float64(len(c.offered)) {
		return true
	}
	if offered <= rareCalls && open >= c.ceiling {
		c.ceiling = 0 // It began above the floods' queue, which must now go too.
	}
	return offered <= rareCalls && open < c.ceiling
}

func (c *callers) fade(kept float64) {
	for service := range c.offered {
		c.offered[service] *= kept
		if c.offered[service] < 0.5 {
			delete(c.offered, service)
		}
	}
}
