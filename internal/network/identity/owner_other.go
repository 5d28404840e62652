//go:build !unix

package identity

import "os"

// Inherit has nothing to do where a new file takes its directory's access list.
func Inherit(*os.File, string) error { return nil }
