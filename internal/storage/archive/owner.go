package archive

import (
	"os"
	"path"
	"strings"
	"syscall"
)

// handDown gives what root has made on the way to a name to the user whose folder it is in. A recovery may run as root,
// and the nodes must still open what it writes.
func handDown(root *os.Root, name string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	var user, group int
	at := "."
	for _, next := range append(strings.Split(name, "/"), "") {
		info, err := root.Lstat(at)
		if err != nil {
			return err
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			user, group = int(owner.Uid), int(owner.Gid)
		} else if user != 0 {
			if err := root.Lchown(at, user, group); err != nil {
				return err
			}
		}
		at = path.Join(at, next)
	}
	return nil
}
