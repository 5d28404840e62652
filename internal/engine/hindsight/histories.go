package hindsight

// Weigh returns the proofs in one source's answer.
func (s *Search) Weigh(tip Tip, source string, untrusted [][]byte) (proofs []*Proof, _ error) {
	for _, attestation := range untrusted {
		if proof := s.Check(tip, source, attestation); proof != nil {
			proofs = append(proofs, proof)
		}
	}
	return proofs, s.storeNoted()
}

// Check is the tip's, less the blocks that an operator has disowned.
func (s *Search) Check(tip Tip, source string, untrusted []byte) *Proof {
	proof := s.vouched(tip).Check(s.verifiers, source, untrusted)
	if proof != nil && !s.isDisowned(proof) && !s.isGivenUp(proof) {
		return proof
	}
	return nil
}

func (s *Search) vouched(tip Tip) Tip {
	tip.GenesisMs = max(tip.GenesisMs, s.word.TimeMs)
	return tip
}
