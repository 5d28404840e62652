package submit

import (
	"math"

	"tidewater.example/ferry/internal/gateway/cause"
)

// Check sets the lane as an app gave it, and refuses an operation that would spoil its whole batch.
func (e *Entry) Check(lane uint32) {
	e.Op.Lane = uint8(lane)
	if e.Failure != nil {
		return
	}
	if lane > math.MaxUint8 {
		e.Failure = cause.Invalid("lane %d is not between 0 and 255", lane)
	} else if err := e.Op.Validate(); err != nil {
		e.Failure = cause.Invalid("%v", err)
	}
}
