package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/transport/wake"
)

const startLimit = 2 * time.Minute

// started is a line of the result of `up`.
type started struct {
	Name    string       `json:"name"`
	Role    netfile.Role `json:"role"`
	Address string       `json:"address,omitempty"`
	Metrics string       `json:"metrics"`
	Pid     int          `json:"pid"`
	Log     string       `json:"log"`
}

func (a *app) upCommand() *cobra.Command {
	var host string
	var restart bool
	var consolePort uint16
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Run every process whose key is here, until Ctrl-C",
		GroupID: GroupRun,
		Args:    Arguments(0, 0),
		RunE: a.onNetwork(func(cmd *cobra.Command, network *netfile.Network, _ []string) (err error) {
			a.serveWithPlainLog(cmd)
			processes, err := a.share(network, host)
			if err != nil {
				return err
			}
			for _, p := range network.Processes() {
				if a.isReplaced(p) {
					fmt.Fprintf(cmd.ErrOrStderr(), "Leaving out %s, whose key is not the one here.\n", p.Name)
				}
			}
			ctx := cmd.Context()
			consoleURL, closeConsole, err := a.startConsole(ctx, network, consolePort)
			if err != nil {
				return err
			}
			group := launch.Group{Withdrawn: func(spec launch.Spec) bool { return a.isWithdrawn(host, spec.Name) }}
			defer func() { err = errors.Join(err, group.Stop(), closeConsole()) }()
			starting, cancel := context.WithTimeout(ctx, startLimit)
			defer cancel()
			if err := group.StartAll(starting, launch.Specs(a.layout(), processes)); err != nil && ctx.Err() == nil {
				return err
			}
			if ctx.Err() == nil {
				report := func(event string) { fmt.Fprintln(cmd.ErrOrStderr(), event) }
				if err := a.printStarted(cmd, &group, processes, consoleURL); err != nil {
					report("Cannot print the processes: " + err.Error())
				}
				var later sync.WaitGroup
				later.Go(func() {
					for spec := range a.newcomers(ctx, host, processes) {
						later.Go(func() { group.Join(ctx, spec, restart, report) })
					}
				})
				group.Supervise(ctx, restart, report)
				later.Wait()
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "Stopping.")
			return nil
		}),
	}
	cmd.Flags().StringVar(&host, "host", "", "run only the processes that the network file puts on this `host`")
	cmd.Flags().BoolVar(&restart, "restart", true, "start a process again if it ends")
	a.lateFlag(cmd)
	cmd.Flags().Uint16Var(&consolePort, "console-port", 0,
		"the web console's `port` on loopback (default any free one)")
	return cmd
}

// newcomers yields each process that comes to be this machine's to run, until ctx ends.
func (a *app) newcomers(ctx context.Context, host string, running []netfile.Process) iter.Seq[launch.Spec] {
	return func(yield func(launch.Spec) bool) {
		// No file has the zero stamp, so the first look loads all.
		var seen netfile.Stamps
		for network := new(netfile.Network); wake.Sleep(ctx, followEvery); {
			stamp := netfile.Stamp(a.layout().File)
			if stamp.Equal(seen) {
				continue
			}
			later, err := network.Reload(a.layout().File, seen, stamp)
			if err != nil {
				continue // Each process logs what is wrong with the file.
			}
			network, seen = later, stamp
			mine, _ := a.share(network, host) // It fails only when there are none.
			for i, spec := range launch.Specs(a.layout(), mine) {
				if slices.ContainsFunc(running, func(p netfile.Process) bool { return p.Name == spec.Name }) {
					continue
				}
				running = append(running, mine[i])
				if !yield(spec) {
					return
				}
			}
		}
	}
}

// isWithdrawn reports whether the network file can be read, and leaves a process out of this machine's share.
func (a *app) isWithdrawn(host, name string) bool {
	network, err := a.network()
	if err != nil {
		return false
	}
	mine, _ := a.share(network, host) // It fails only when there are none.
	return !slices.ContainsFunc(mine, func(p netfile.Process) bool { return p.Name == name })
}

// share lists the processes that this machine is to run.
func (a *app) share(network *netfile.Network, host string) (mine []netfile.Process, err error) {
	var hosts []string
	for _, p := range network.Processes() {
		if _, err := os.Stat(a.layout().ProcessKey(p.Name)); errors.Is(err, os.ErrNotExist) || a.isReplaced(p) {
			continue
		}
		if p.Host != "" && !slices.Contains(hosts, p.Host) {
			hosts = append(hosts, p.Host)
		}
		if host == "" || p.Host == host {
			mine = append(mine, p)
		}
	}
	if len(mine) == 0 && len(hosts) > 0 {
		return nil, hint.Next(fmt.Errorf("no process whose key is here runs on host %q", host), "choose from: %s",
			hint.Some(hosts))
	}
	if len(mine) == 0 {
		return nil, hint.Next(fmt.Errorf("%s holds the key of no process to run", a.layout().Keys),
			"name the keys directory with --keys")
	}
	return mine, nil
}

// isReplaced reports whether the network lists a process under another key than the one on this machine.
func (a *app) isReplaced(p netfile.Process) bool {
	key, err := identity.LoadKey(a.layout().ProcessKey(p.Name))
	return err == nil && identity.Public(key) != p.Key
}

func (a *app) printStarted(
	cmd *cobra.Command, group *launch.Group, processes []netfile.Process, consoleURL string,
) error {
	var list []started
	for _, p := range processes {
		child := group.Process(p.Name)
		list = append(list, started{p.Name, p.Role, p.Address, child.Telemetry(), child.Pid(), child.Log})
	}
	return Print(cmd, map[string]any{"processes": list, "console": consoleURL}, func(w io.Writer) {
		fmt.Fprintln(w, "PROCESS\tROLE\tADDRESS\tMETRICS\tPID")
		for _, p := range list {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\n", p.Name, p.Role, p.Address, p.Metrics, p.Pid)
		}
		if consoleURL != "" {
			fmt.Fprintf(w, "\nConsole: %s\n", consoleURL)
		}
		fmt.Fprintf(w, "\nReady. Logs are in %s. Ctrl-C stops everything.\n", filepath.Dir(list[0].Log))
	})
}
