package golden_test

// faults has the stories about the faults of rules 5.
var faults = map[string]story{
	"waitlist at a rotation":   {waitlistAtARotation, smallWindows},
	"waitlist at a suspension": {waitlistAtASuspension, smallWindows},

	"effects with no handler":   {play: effectsWithNoHandler},
	"no effects and no handler": {play: noEffectsAndNoHandler},
	"contract is away":          {play: contractIsAway},
	"failing timers":            {play: failingTimers},
	"abandon is not ready":      {play: abandonIsNotReady},
	"cancel of an overdue call": {play: cancelOfAnOverdueCall},
	"commits given up":          {play: commitsGivenUp},
}
