//go:build !unix

package netfile

import "errors"

// Only apps are built for other systems, and they only read the network file.
func replace(string, []byte) error { return errors.ErrUnsupported }
