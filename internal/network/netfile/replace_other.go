//go:build !unix

package netfile

import (
	"errors"
	"io/fs"
)

// Only apps are built for other systems, and they only read the network file.
func replaceAs(string, []byte, fs.FileMode) error { return errors.ErrUnsupported }
