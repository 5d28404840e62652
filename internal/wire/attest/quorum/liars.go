package quorum

// Believed is the fewest of a ledger's nodes among which one must be sound. Adapters have no consensus to keep, so one
// of them may lie even among two or three.
func Believed(nodes int, adapters bool) int {
	if adapters && nodes > 1 {
		return max(Faulty(nodes), 1) + 1
	}
	return Faulty(nodes) + 1
}

// Liars is how many of a ledger's nodes may lie: under a third of the validators, and as many of the spares.
func Liars(nodes, validators int) int {
	validators = min(validators, nodes)
	faulty := Faulty(validators)
	return faulty + min(faulty, nodes-validators)
}

// LiarsIfShrunk is the most that may lie if any of the validators have become spares.
func LiarsIfShrunk(nodes, validators int) (most int) {
	for left := 1; left <= validators; left++ {
		most = max(most, Liars(nodes, left))
	}
	return most
}
