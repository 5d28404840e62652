package hindsight

// weigh returns the highest proof in one source's answer, or nil.
func (s *Search) weigh(tip Tip, source string, untrusted [][]byte) (highest *Proof, _ error) {
	for _, attestation := range untrusted {
		proof := s.Check(tip, source, attestation)
		if proof != nil && (highest == nil || proof.Height > highest.Height) {
			highest = proof
		}
	}
	return highest, s.storeNoted()
}

// Check is the tip's, less the blocks that an operator has disowned.
func (s *Search) Check(tip Tip, source string, untrusted []byte) *Proof {
	if proof := s.vouched(tip).Check(s.verifiers, source, untrusted); proof != nil && !s.isDisowned(proof) {
		return proof
	}
	return nil
}

func (s *Search) vouched(tip Tip) Tip {
	tip.GenesisMs = max(tip.GenesisMs, s.word.TimeMs)
	return tip
}
