package testbed

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// Adopt finds this machine's share among the processes that `ferry up` started from the same network
// file. They can then be measured and signalled, but not started again. It returns those not found.
func (t *Testbed) Adopt() (missing []string, err error) {
	file, err := os.Stat(t.Layout.File)
	if err != nil {
		return nil, err
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("look for the network's processes: %w", err)
	}
	for _, process := range processes {
		args, _ := process.CmdLine() // One that has just ended has none.
		flag := slices.Index(args, "--network")
		if flag < 3 || flag == len(args)-1 || !t.Local(args[2]) {
			continue
		}
		path := args[flag+1]
		if !filepath.IsAbs(path) {
			directory, _ := process.Cwd()
			path = filepath.Join(directory, path)
		}
		if its, err := os.Stat(path); err == nil && os.SameFile(its, file) {
			if err := t.members[args[2]].attach(process.PID); err != nil {
				return nil, err
			}
		}
	}
	for _, m := range t.founders() {
		if !t.Running(m.spec.Name) {
			missing = append(missing, m.spec.Name)
		}
	}
	return missing, nil
}
