package inspect

import (
	"slices"
	"strings"
	"testing"
)

func TestADeliveryThatWaitsForItsSourceDoesNotPassForAHalt(t *testing.T) {
	for _, held := range []bool{false, true} {
		answers := soundAnswers()
		for _, answer := range answers {
			answer.survey.Cursors[0].Pending, answer.survey.Cursors[0].Unassured = 5, held
		}
		found := diagnose(answers, soundAnswer("").said)
		if slices.ContainsFunc(found, func(f string) bool { return strings.HasPrefix(f, "halted") }) == held {
			t.Errorf("with the delivery held: %t, found %q", held, found)
		}
	}
}
