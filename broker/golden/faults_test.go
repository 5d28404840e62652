package golden_test

// faults has the stories about the faults of rules 5.
var faults = map[string]story{
	"waitlist at a rotation":   {waitlistAtARotation, smallWindows},
	"waitlist at a suspension": {waitlistAtASuspension, smallWindows},
}
