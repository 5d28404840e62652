// Package docs_test keeps the manual true: it runs the tutorial, and checks the other pages against the product.
package docs_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// patience turns a step that hangs into one that fails. It allows for a build with an empty cache.
const patience = 5 * time.Minute

var (
	fence = regexp.MustCompile("(?ms)(?:^Save this as `([^`]+)`:\n\n)?^```(\\w*)\n(.*?)^```$")
	// These only read, and a person is slow enough to find the call where the page says that it is.
	watches = regexp.MustCompile(`^(ferry (trace|doctor)|cat |psql \w+ -c "TABLE )`)
	// These each keep a terminal until the end.
	stays = regexp.MustCompile(`^(ferry up|\./desk|ferry connect \w+ \w+/.*)$`)
)

// TestTutorial saves each of the page's files and types each of its commands, in an empty directory.
func TestTutorial(t *testing.T) {
	t.Parallel()
	checkout, err := filepath.Abs("..")
	must(t, err)
	// The page's commands run offline, and go get reads more of the module cache than a build fills.
	if output, err := exec.CommandContext(t.Context(), "go", "mod", "download").CombinedOutput(); err != nil {
		t.Fatalf("go mod download: %v\n%s", err, output)
	}
	bin := t.TempDir()
	build := exec.CommandContext(t.Context(), "go", "build", "-o", bin, "../cmd/ferry")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	term := &terminal{T: t, dir: t.TempDir(), env: append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"),
		"FERRY="+checkout, "FERRY_DIR=", "FERRY_TOKEN=", "GOWORK=off", "GOPROXY=off", "GOSUMDB=off")}
	term.follow("apps/tutorial.md")
	if term.console == "" {
		t.Fatal("the tutorial started no network")
	}
	response, err := http.Get(term.console)
	must(t, err)
	defer response.Body.Close()
	if page, _ := io.ReadAll(response.Body); !strings.Contains(string(page), "Trace a call") {
		t.Errorf("the console answered %s:\n%s", response.Status, page)
	}
}

type terminal struct {
	*testing.T
	dir, console string
	env          []string
}

func (term *terminal) follow(page string) {
	for _, block := range fence.FindAllStringSubmatch(read(term.T, page), -1) {
		switch file, language, body := block[1], block[2], block[3]; {
		case file != "":
			must(term.T, os.WriteFile(filepath.Join(term.dir, file), []byte(body), 0o600))
		case language == "console":
			for _, step := range strings.Split("\n"+body, "\n$ ")[1:] {
				command, want, _ := strings.Cut(step, "\n")
				term.enter(command, want)
			}
		default:
			term.Fatalf("this block is neither a file nor a session, so nothing tests it:\n%s", body)
		}
	}
}

func (term *terminal) shell(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-c", script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = term.dir, term.env, time.Minute
	return cmd
}

func (term *terminal) enter(command, want string) {
	term.Log("$", command)
	ctx, cancel := context.WithTimeout(term.Context(), patience)
	defer cancel()
	if stays.MatchString(command) {
		term.leaveRunning(ctx, command, want)
		return
	}
	wantCode := 0
	if strings.HasSuffix(command, "# exits 1") {
		wantCode = 1
	}
	for {
		cmd := term.shell(ctx, command)
		output, err := cmd.CombinedOutput()
		if cmd.ProcessState.ExitCode() == wantCode && shows(string(output), want) {
			break
		}
		if deadline, _ := ctx.Deadline(); !watches.MatchString(command) || time.Until(deadline) < patience*4/5 {
			term.Fatalf("%v, with this output:\n%s\nThe page has:\n%s", err, output, want)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if _, dir, ok := strings.Cut(command, "&& cd "); ok {
		term.dir = filepath.Join(term.dir, dir)
	}
}

// leaveRunning runs a command until the test ends, when it must stop cleanly on Ctrl-C.
func (term *terminal) leaveRunning(ctx context.Context, command, want string) {
	screen, err := os.Create(filepath.Join(term.TempDir(), "screen"))
	must(term.T, err)
	defer screen.Close()
	cmd := term.shell(context.Background(), "exec "+command)
	cmd.Stdout, cmd.Stderr = screen, screen
	must(term.T, cmd.Start())
	term.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt) // Wait reports one that has ended
		if err := cmd.Wait(); err != nil {
			term.Errorf("%s: %v\n%s", command, err, read(term.T, screen.Name()))
		}
	})
	for {
		output := read(term.T, screen.Name())
		if shows(output, want) {
			term.console = cmp.Or(term.console, regexp.MustCompile(`http://\S+`).FindString(output))
			return
		}
		if ctx.Err() != nil || strings.Contains(output, "error:") || strings.HasSuffix(output, "everything.\n") {
			term.Fatalf("%s printed:\n%s\nThe page has:\n%s", command, output, want)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// shows reports whether output has each wanted line, in order. Spacing does not count, and … matches anything.
func shows(output, want string) bool {
	squeeze := func(line string) string { return strings.Join(strings.Fields(line), "") }
	rest := strings.Split(output, "\n")
	for line := range strings.Lines(want) {
		if line = squeeze(line); line == "…" {
			continue
		}
		pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*") + "$")
		at := slices.IndexFunc(rest, func(got string) bool { return pattern.MatchString(squeeze(got)) })
		if at < 0 {
			return false
		}
		rest = rest[at+1:]
	}
	return true
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
