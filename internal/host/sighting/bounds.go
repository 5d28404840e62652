package sighting

import (
	"encoding/json"

	"tidewater.example/ferry/internal/wire/limit"
)

const (
	// mostAttestations bounds an answer: one for each kept root, and a handover from each of several nodes.
	mostAttestations = 4 * keptRoots
	// lentBytes holds one list, with the names of its ledger and node.
	lentBytes = mostListBytes + 1<<10
	// leastElementBytes is less than a dismissal has for any element of a list. A run of calls takes 42, and a key 67.
	leastElementBytes = 32
)

// Bounded leaves out of an answer what no sound node shows, since a dismissal is decoded before its signature can be
// checked. One item may be a settlement, which was an operation's payload. The others fit in a proof.
func Bounded(untrusted [][]byte) (kept [][]byte) {
	most := limit.PayloadBytes
	for _, item := range untrusted[:min(len(untrusted), mostAttestations)] {
		if len(item) > most || json.Valid(item) && laterElements(item) > len(item)/leastElementBytes {
			continue
		}
		if kept = append(kept, item); len(item) > limit.ProofBytes {
			most = limit.ProofBytes
		}
	}
	return kept
}

// laterElements counts those after the first, in all the lists of some valid JSON. Two bytes can encode one that takes
// a hundred once decoded.
func laterElements(valid []byte) (count int) {
	var open []byte
	for i, quoted := 0, false; i < len(valid); i++ {
		switch c := valid[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			open = append(open, c)
		case c == ']' || c == '}':
			open = open[:len(open)-1]
		case c == ',' && open[len(open)-1] == '[':
			count++
		}
	}
	return count
}
