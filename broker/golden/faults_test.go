package golden_test

import "tidewater.example/ferry/internal/wire/registry"

// faults has the stories about the faults of rules 5.
var faults = map[string]story{
	"overtaken approval":          {play: overtakenApproval},
	"key that is put back":        {play: keyThatIsPutBack},
	"raise before a suspension":   {play: raiseBeforeASuspension},
	"relay that its record lacks": {play: relayThatItsRecordLacks},
	"flood of records":            {play: floodOfRecords},
	"reseat":                      {play: reseatInTheLog},
	"withdrawal that comes late":  {play: withdrawalThatComesLate},

	"waitlist at a rotation":   {waitlistAtARotation, smallWindows},
	"waitlist at a suspension": {waitlistAtASuspension, smallWindows},

	"committed deal in a later part": {play: committedDealInALaterPart},
	"all legs are gone":              {play: allLegsAreGone},
	"order with no mark":             {play: orderWithNoMark},

	"effects with no handler":     {play: effectsWithNoHandler},
	"no effects and no handler":   {play: noEffectsAndNoHandler},
	"contract is away":            {play: contractIsAway},
	"failing timers":              {play: failingTimers},
	"abandon is not ready":        {play: abandonIsNotReady},
	"cancel of an overdue call":   {play: cancelOfAnOverdueCall},
	"abandon skipped at a cancel": {play: abandonSkippedAtACancel},
	"cancel that is refused":      {play: cancelThatIsRefused},
	"commits given up":            {play: commitsGivenUp},

	"callbacks make long calls":      {callbacksMakeLongCalls, smallWindows},
	"legs that outlive their deals":  {legsThatOutliveTheirDeals, smallWindows},
	"full long window is not busy":   {fullLongWindowIsNotBusy, smallWindows},
	"callbacks that insist":          {play: callbacksThatInsist},
	"gaps in a calendar":             {play: gapsInACalendar},
	"a second that is often emptied": {play: aSecondThatIsOftenEmptied},
	"far deadlines":                  {play: farDeadlines},
	"runs that outgrow long windows": {runsThatOutgrowLongWindows, func(t *registry.Terms) {
		t.PairCalls, t.RouteCalls, t.PairBytes, t.RouteBytes = 8, 16, 1<<19, 1<<20
	}},
	"large legs that wait": {largeLegsThatWait, func(t *registry.Terms) {
		t.PairBytes, t.RouteBytes = 1<<20, 4<<20
	}},

	"timer behind pending calls":        {play: timerBehindPendingCalls},
	"timers beside calls":               {play: timersBesideCalls},
	"cancels behind a backlog":          {play: cancelsBehindABacklog},
	"small operations make large calls": {play: smallOperationsMakeLargeCalls},
	"largest logs":                      {play: largestLogs},
	"refusals of large legs":            {play: refusalsOfLargeLegs},
	"outboxes of a hub":                 {backlogsOfAHub, func(t *registry.Terms) { t.IntakeMessages = 1 }},
	"waitlists of a hub":                {backlogsOfAHub, func(t *registry.Terms) { t.PairCalls = 1 }},

	"outages":                    {play: outages},
	"hand-over across an outage": {play: handOverAcrossAnOutage},
	"slow finality":              {play: slowFinality},
	"sign for a decided call":    {play: signForADecidedCall},

	"first deal":                  {play: firstDeal},
	"prepared too late":           {play: preparedTooLate},
	"largest deals":               {play: largestDeals},
	"counters of pending calls":   {play: countersOfPendingCalls},
	"silent stranger":             {play: silentStranger},
	"stranger that was suspended": {play: strangerThatWasSuspended},
	"two legs outlive a third":    {play: twoLegsOutliveAThird},
	"gone leg disagrees":          {play: goneLegDisagrees},
	"flood of rotations":          {play: floodOfRotations},
	"room on a low disk":          {play: roomOnALowDisk},
	"stray legs on a slow route":  {questionsBeforeAVote, func(t *registry.Terms) { t.IntakeMessages = 10 }},
	"stray legs in a small window": {questionsBeforeAReceipt, func(t *registry.Terms) {
		t.PayloadBytes, t.PairBytes, t.RouteBytes = 1<<10, 8<<10, 16<<10
	}},
}
