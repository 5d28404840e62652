package golden_test

// faults has the stories about the faults of rules 5.
var faults = map[string]story{
	"overtaken approval":          {play: overtakenApproval},
	"key that is put back":        {play: keyThatIsPutBack},
	"raise before a suspension":   {play: raiseBeforeASuspension},
	"relay that its record lacks": {play: relayThatItsRecordLacks},
	"withdrawal that comes late":  {play: withdrawalThatComesLate},

	"waitlist at a rotation":   {waitlistAtARotation, smallWindows},
	"waitlist at a suspension": {waitlistAtASuspension, smallWindows},
}
