package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/ops/telemetry"
)

// loadName stands for this process among those to profile.
const loadName = "load"

// profiled returns this machine's processes whose names match a pattern.
func (p *part) profiled(patterns ...string) []string {
	names := []string{loadName}
	for _, process := range p.bed.Network.Processes() {
		if p.bed.Local(process.Name) {
			names = append(names, process.Name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return !slices.ContainsFunc(patterns, func(pattern string) bool {
			matched, _ := path.Match(pattern, name)
			return matched
		})
	})
}

func (p *part) checkProfiles() error {
	for _, pattern := range p.Profile {
		if len(p.profiled(pattern)) == 0 && p.host == "" {
			l := &p.bed.Network.Ledgers[0]
			return fmt.Errorf("--profile %q matches no process: they are named like %s, %s, relay-0 and %s", pattern,
				l.Nodes[0].Name, l.Gateways[0].Name, loadName)
		}
	}
	if len(p.Profile) == 0 {
		return nil
	}
	if !p.starts {
		return errors.New("--profile needs processes that the harness started: stop `ferry up` and add --up")
	}
	if _, found := p.profiledWindow(); !found && p.ProfileWindow != "" {
		return fmt.Errorf("--profile-window %q names none of the scenario's windows", p.ProfileWindow)
	}
	p.ProfileDir = cmp.Or(p.ProfileDir, filepath.Join(p.Keep, "profiles"))
	return os.MkdirAll(p.ProfileDir, 0o750)
}

// profiledWindow is the whole load if no window is found.
func (p *part) profiledWindow() (windowS scenario.Range, found bool) {
	for _, window := range p.plan.Windows {
		if p.ProfileWindow == "" || p.ProfileWindow == window.Name {
			return window.WindowS, true
		}
	}
	return scenario.Range{0, p.plan.LoadS}, false
}

// profile saves CPU profiles of a window, and heap profiles at its end.
func (p *part) profile(ctx context.Context, start time.Time) error {
	windowS, _ := p.profiledWindow()
	from, to := windowS[0], min(windowS[1], p.plan.LoadS)
	if err := sleepUntil(ctx, start.Add(scenario.Seconds(from))); err != nil {
		return err
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	for _, name := range p.profiled(p.Profile...) {
		address := p.bed.Telemetry(name)
		if name == loadName {
			own, err := telemetry.Start("127.0.0.1:0")
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = own.Close() })
			address = own.Address()
		}
		saving.Go(func() {
			base, file := "http://"+address+"/debug/pprof/", filepath.Join(p.ProfileDir, name)
			err := download(ctx, fmt.Sprintf("%sprofile?seconds=%d", base, max(1, int(to-from)-1)), file+".cpu.pprof")
			if err == nil {
				err = download(ctx, base+"heap", file+".heap.pprof")
			}
			if err != nil {
				p.logf("no profile of %s: %v", name, err) // A fault may have killed it.
			}
		})
	}
	return nil
}

func download(ctx context.Context, url, file string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(file, profile, 0o600)
}
