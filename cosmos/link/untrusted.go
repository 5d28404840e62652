package link

import (
	"errors"
	"fmt"
)

var errMalformed = errors.New("the node's answer is malformed")

// withstand is deferred by every function that decodes or checks an answer of the node's. The libraries expect a sound
// node, and panic on some answers of any other.
func withstand(err *error) {
	if caught := recover(); caught != nil {
		*err = fmt.Errorf("%w: %.400v", errMalformed, caught)
	}
}
