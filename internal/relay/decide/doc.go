// Package decide holds one relay's decisions about one route (R16).
//
// A [Route] has no clock, goroutine or I/O. Its caller reports events through
// its methods, then calls [Route.Next] and performs the [Effects]. It calls
// Next again when their Deadline has come, if no event came first. Time is a
// duration since any fixed origin, and never runs backwards.
//
// A route is level-triggered: it compares the source's head with the
// destination's cursor and closes the gap. Every request has a timeout, after
// which the route asks the destination where it stands. So any request or
// answer may be lost, and any read may be stale. The one thing that a route
// cannot notice is a lost notice followed by silence; a ledger reports that
// through [Route.Summoned]. Nothing here bears on safety, which rests on the
// destination's cursor (R12).
//
// # Who delivers
//
// A relay is either carrying a route, when it asks the source for deliveries
// and forwards each at once, or waiting, when it hears only heads and cursors.
// The owner starts out carrying, and the standby waiting. Four rules move a
// relay between the two:
//
//   - Step in. The cursor is behind and has not moved for the relay's wait, and
//     the destination, asked again, confirms it.
//   - Stand down. A higher-ranked relay came first, or offered the newest
//     segment in time.
//   - Yield. Another relay came first several times in a row, so this one only
//     makes duplicates.
//   - Reclaim. A lower-ranked relay carries the route. After a yield, this is
//     tried ever more rarely.
//
// A standby waits longer while machines are busy (lateness.go).
//
// A relay ranked below the standby is an adopter. It knows of a route only from
// a summons (check.go), and is done with it once the route is seen to move.
package decide
