package route

// A Restarter is a Verifier whose ledger can be started again from a copy of its state, under another name.
type Restarter interface {
	// AcrossRestarts also takes a root's validators' word under such a name, and for any of the ledger's blocks.
	AcrossRestarts() Verifier
}

// AcrossRestarts is for a reader who knows that the validators' keys have signed nothing false anywhere, or who
// will ask the ledger itself. No route may use it, since the same keys may serve another ledger.
func (v *Verifiers) AcrossRestarts() *Verifiers {
	kinds := map[string]Verifier{}
	for kind, verifier := range v.kinds {
		if restarter, restarts := verifier.(Restarter); restarts {
			verifier = restarter.AcrossRestarts()
		}
		kinds[kind] = verifier
	}
	return NewVerifiers(kinds)
}
