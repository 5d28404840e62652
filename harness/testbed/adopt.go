package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"

	"tidewater.example/ferry/harness/scenario"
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
	kills := slices.ContainsFunc(t.Plan.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Kill })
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
			if kills && restarted(process) {
				return nil, errors.New("the scenario kills processes for good, so `ferry up` needs --restart=false")
			}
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

// restarted reports whether a process's parent is a `ferry up` that would start it again.
func restarted(process procfs.Proc) bool {
	stat, _ := process.Stat()
	parent, err := procfs.NewProc(stat.PPID)
	if err != nil {
		return false
	}
	args, _ := parent.CmdLine()
	return slices.Contains(args, "up") && !slices.Contains(args, "--restart=false")
}
