package keyring

// Nodes is the digest of the list of nodes that a request must name.
func (r *Ring) Nodes() []byte { return r.nodes(*r.siblings.Load()) }
