package inspect

import (
	"fmt"
	"strings"
)

// ownWords tells what each node says of a ledger whose validators are too few to prove it.
func ownWords(answers []probed) string {
	var words []string
	for _, answer := range answers {
		if seen := answer.said.GetValidators(); seen != nil {
			words = append(words, fmt.Sprintf("%s is at block %d and sees %d of %d validators sign", answer.Name,
				answer.said.Height, seen.Signing, seen.Total))
		}
	}
	if words == nil {
		return ""
	}
	return "; by its own word, which proves nothing, " + strings.Join(words, ", and ")
}
