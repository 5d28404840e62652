package comet

// Parts returns how many parts a draft has, and whether more is to come.
func (p *Packet) Parts() (parts int, partial bool) {
	m := must(decodeManifest(p.Height(), p.message().body))
	return len(m.parts), m.partial
}
