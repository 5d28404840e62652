//go:build !linux

package testbed

import "errors"

// Confine works only on Linux.
func (*Testbed) Confine(string, int) error {
	return errors.New("only Linux can take cores from a process")
}
