package drive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// amnesiac runs the node and the gateway of the ledger that is put back in time.
type amnesiac struct {
	*ledger
	running []*exec.Cmd
	// deaf keeps its node from asking other ledgers what they have seen, which would stop it from going back.
	deaf bool
}

// A part is a directory of the amnesiac's that can be backed up and restored.
type part string

const (
	data part = "data"
	// keys holds the watermark.
	keys part = "keys/processes/amnesiac.node0"
)

// start runs the ledger where relays find it, or where they do not.
func (a *amnesiac) start(ctx context.Context, hidden bool) error {
	file := a.network.File()
	if hidden {
		file = a.network.Own().File()
	}
	if a.deaf {
		// A ledger that no peer answers goes on only on its operator's word.
		err := a.network.Own().Ferry(ctx, "vouch", a.Name)
		if err != nil {
			return err
		}
		if file, err = a.network.Deafen(file); err != nil {
			return err
		}
	}
	for _, role := range []string{"ledger", "gateway"} {
		log, err := os.OpenFile(a.path(part(role+".log"), ""), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		cmd := a.network.Own().Command(ctx, role, a.Name, "--network", file)
		cmd.Stdout, cmd.Stderr = log, log
		if err := errors.Join(cmd.Start(), log.Close()); err != nil {
			return err
		}
		a.running = append(a.running, cmd)
	}
	err := insist(ctx, func() error {
		g := a.pick()
		info, err := ask(ctx, g, g.Info, &ferryv1.InfoRequest{})
		if err == nil && info.Height == 0 {
			return errors.New("the amnesiac has no block")
		}
		if err != nil {
			return errors.Join(err, a.nameAbsentGuests(ctx, file))
		}
		return nil
	})
	if err != nil {
		log, _ := os.ReadFile(a.path("ledger.log", ""))
		return fmt.Errorf("%w; its node's log ends: %s", err, log[max(0, len(log)-1000):])
	}
	return nil
}

var guestName = regexp.MustCompile(`guest\d+`)

// nameAbsentGuests does as the manual says for a cold start, since a guest may have left without retiring. It names no
// audited ledger, and no guest deals with the amnesiac.
func (a *amnesiac) nameAbsentGuests(ctx context.Context, file string) error {
	log, err := os.ReadFile(a.path("ledger.log", ""))
	var guests []string
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, "msg=starting") || strings.Contains(line, "its start is cold") {
			guests = guestName.FindAllString(line, -1)
		}
	}
	if len(guests) == 0 {
		return err
	}
	return a.network.Own().Ferry(ctx, "proceed", a.Name, "--network", file, "--without", strings.Join(guests, ","))
}

func (a *amnesiac) stop() {
	for _, cmd := range a.running {
		_ = cmd.Process.Kill() // It may have ended with its context.
		_ = cmd.Wait()
	}
	a.running = nil
}

func (a *amnesiac) path(p part, backup string) string {
	return filepath.Join(a.network.Own().Dir, backup, string(p))
}

// copy copies parts from one backup to another. The one in use has no name.
func (a *amnesiac) copy(ctx context.Context, from, to string, parts ...part) error {
	for _, p := range parts {
		target := a.path(p, to)
		if err := errors.Join(os.RemoveAll(target), os.MkdirAll(filepath.Dir(target), 0o700)); err != nil {
			return err
		}
		// Unlike os.CopyFS, this keeps the keys' modes.
		if output, err := exec.CommandContext(ctx, "cp", "-Rp", a.path(p, from), target).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
	}
	return nil
}

// probeRefusal wants the node to exit by itself, with a reason that has the words.
func (a *amnesiac) probeRefusal(ctx context.Context, words string) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	got := "it refuses to start"
	if err := a.network.Own().Ferry(ctx, "ledger", a.Name); err == nil || ctx.Err() != nil ||
		!strings.Contains(err.Error(), words) {
		got = fmt.Sprint("it ended with ", err)
	}
	a.found("watermark", "data that "+words, "it refuses to start", got)
}
