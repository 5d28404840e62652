package cli

import (
	"cmp"

	"tidewater.example/ferry/internal/network/netfile"
)

// removing returns mistyped unless what is to be removed is listed, or was when an earlier run set out to remove it.
func (s *session) removing(what string, listed bool, mistyped error) error {
	known, err := netfile.Removing(s.layout().File, what, listed)
	if err != nil || !known {
		return cmp.Or(err, mistyped)
	}
	return nil
}
