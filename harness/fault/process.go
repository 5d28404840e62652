package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/harness/testbed"
	"tidewater.example/ferry/internal/network/netfile"
)

// alone runs act while no other fault is at work on the process.
func (in *Injector) alone(p netfile.Process, act func() error) error {
	in.locks[p.Name].Lock()
	defer in.locks[p.Name].Unlock()
	return act()
}

// inForce returns the active episodes of one kind whose target has the process.
func (in *Injector) inForce(p netfile.Process, kind scenario.Kind) []*episode {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(in.episodes), func(e *episode) bool {
		return !e.active || e.Kind != kind || !e.a.names()[p.Name]
	})
}

// enforce brings a process into line with the episodes of one kind.
func (in *Injector) enforce(ctx context.Context, p netfile.Process, kind scenario.Kind) error {
	if kind == scenario.Starve {
		return in.alone(p, func() error { return in.bed.Confine(p.Name, fewestCores(in.inForce(p, kind))) })
	}
	if kind != scenario.Pause && p.Role != netfile.RoleLedger {
		return nil
	}
	if kind != scenario.Pause && (kind != scenario.Halt || p.Ledger.Engine == netfile.Sim) {
		return in.control(ctx, p, kind)
	}
	return in.alone(p, func() error {
		in.pauseOrResume(p)
		return nil
	})
}

// fewestCores is zero for no episodes.
func fewestCores(starving []*episode) (cores int) {
	for _, e := range starving {
		cores = min(cmp.Or(cores, e.Count), e.Count)
	}
	return cores
}

// pauseOrResume needs the process to itself. CometBFT halts when a third of its validators pause,
// and the rest still answer reads.
func (in *Injector) pauseOrResume(p netfile.Process) {
	halts := p.Role == netfile.RoleLedger && !p.Ledger.Traits().Simulated && p.Index >= len(p.Ledger.Nodes)*2/3
	if len(in.inForce(p, scenario.Pause)) > 0 || halts && len(in.inForce(p, scenario.Halt)) > 0 {
		in.bed.Signal(p.Name, syscall.SIGSTOP)
	} else {
		in.bed.Signal(p.Name, syscall.SIGCONT)
	}
}

func (in *Injector) kill(e *episode) error {
	in.mu.Lock()
	for _, p := range e.a.members() {
		in.gone[p.Name] = true
	}
	in.mu.Unlock()
	return in.each(e.a.members(), in.killNow)
}

func (in *Injector) killNow(p netfile.Process) error {
	return in.alone(p, func() error {
		in.bed.Kill(p.Name)
		return nil
	})
}

func (in *Injector) restart(ctx context.Context, e *episode, end time.Time) error {
	in.mu.Lock()
	e.active = true
	in.mu.Unlock()
	if err := errors.Join(in.each(e.a.members(), in.killNow), sleepUntil(ctx, end)); err != nil {
		return err
	}
	in.mu.Lock()
	e.active, e.backAt = false, time.Now()
	in.mu.Unlock()
	return in.each(e.a.members(), func(p netfile.Process) error {
		if err := in.alone(p, func() error { return in.comeBack(ctx, e, p) }); err != nil {
			return err
		}
		// A new process knows nothing of the faults that are in force.
		for _, kind := range []scenario.Kind{
			scenario.Pause, scenario.Halt, scenario.ClockSkew, scenario.StaleReads, scenario.DropTxs, scenario.Starve,
		} {
			if len(in.inForce(p, kind)) > 0 {
				if err := in.enforce(ctx, p, kind); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// comeBack starts a process on the disk that the episode asks for. A ledger of one node must refuse any
// but its own; the harness then puts that back, as its operator would.
func (in *Injector) comeBack(ctx context.Context, e *episode, p netfile.Process) error {
	in.mu.Lock()
	gone := in.gone[p.Name]
	in.mu.Unlock()
	if gone || in.bed.Running(p.Name) || len(in.inForce(p, scenario.Restart)) > 0 {
		return nil
	}
	if e.Boot {
		if err := in.bed.ClearMemory(p.Name); err != nil {
			return err
		}
	}
	if !hasDisk(p) || e.Disk == scenario.DiskKept {
		return in.bed.Start(ctx, p.Name, false)
	}
	data := in.bed.Layout.NodeData(p.Name)
	aside := data + ".aside"
	if err := os.Rename(data, aside); err != nil {
		return err
	}
	if e.Disk == scenario.DiskOld {
		if err := os.Rename(in.oldDisk(e, p), data); err != nil {
			return err
		}
	}
	lone := p.Role == netfile.RoleLedger && len(p.Ledger.Nodes) == 1
	refusal := in.bed.Start(ctx, p.Name, lone)
	if refusal == nil || !lone {
		return errors.Join(refusal, os.RemoveAll(aside))
	}
	if err := errors.Join(os.RemoveAll(data), os.Rename(aside, data)); err != nil {
		return err
	}
	in.note(e, "%s refused its %s disk, and was started on its own", p.Name, e.Disk)
	return in.bed.Start(ctx, p.Name, false)
}

func hasDisk(p netfile.Process) bool {
	return p.Role == netfile.RoleLedger || p.Role == testbed.RoleWorker
}

func (in *Injector) oldDisk(e *episode, p netfile.Process) string {
	return fmt.Sprintf("%s.old%d", in.bed.Layout.NodeData(p.Name), e.number)
}

// copyDisks takes what a snapshot of each node's disk would hold. The node is paused meanwhile.
func (in *Injector) copyDisks(e *episode) error {
	return in.each(e.a.members(), func(p netfile.Process) error {
		if !hasDisk(p) {
			return nil
		}
		return in.alone(p, func() error {
			in.bed.Signal(p.Name, syscall.SIGSTOP)
			defer in.pauseOrResume(p)
			for {
				// A signal takes a moment, in which the node may still remove a file.
				err := os.CopyFS(in.oldDisk(e, p), os.DirFS(in.bed.Layout.NodeData(p.Name)))
				if _, statErr := os.Stat(in.bed.Layout.NodeData(p.Name)); !errors.Is(err, fs.ErrNotExist) ||
					statErr != nil {
					return err
				}
				if err := os.RemoveAll(in.oldDisk(e, p)); err != nil {
					return err
				}
			}
		})
	})
}
