// Package hsmtest runs ferry-signer on SoftHSM for a test.
package hsmtest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/need"
)

const (
	// Module is where Debian's softhsm2 has its library.
	Module = "/usr/lib/softhsm/libsofthsm2.so"
	// PIN is every token's.
	PIN = "246810"
)

// HSM is a SoftHSM of a test's own.
type HSM struct {
	t testing.TB
	// Dir has its settings, its tokens and the PIN's file, and Binary is ferry-signer.
	Dir, Binary string
}

func (h *HSM) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *HSM) run(cmd *exec.Cmd) {
	h.t.Helper()
	if said, err := cmd.CombinedOutput(); err != nil {
		h.t.Fatalf("%v: %v\n%s", cmd.Args, err, said)
	}
}

// New builds ferry-signer, and makes a token for each label.
func New(t testing.TB, labels ...string) *HSM {
	_, err := os.Stat(Module)
	need.Tool(t, err == nil, "this needs Debian's softhsm2, as .ci/run installs it")
	need.Program(t, "gcc")
	h := &HSM{t: t}
	// The path of a socket must be short.
	h.Dir, err = os.MkdirTemp("", "hsm")
	h.must(err)
	t.Cleanup(func() { _ = os.RemoveAll(h.Dir) })
	h.Binary = filepath.Join(h.Dir, "ferry-signer")
	build := exec.Command("go", "build", "-o", h.Binary, "tidewater.example/ferry/cmd/ferry-signer")
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	h.run(build)
	h.must(errors.Join(os.Mkdir(h.Dir+"/tokens", 0o700), os.WriteFile(h.Dir+"/pin", []byte(PIN+"\r\n"), 0o600),
		os.WriteFile(h.Dir+"/conf", []byte("directories.tokendir = "+h.Dir+"/tokens\n"), 0o644)))
	for _, label := range labels {
		cmd := exec.Command("softhsm2-util", "--init-token", "--free", "--label", label,
			"--pin", PIN, "--so-pin", "1"+PIN)
		cmd.Env = append(os.Environ(), "SOFTHSM2_CONF="+h.Dir+"/conf")
		h.run(cmd)
	}
	return h
}

// Signer is one ferry-signer, with a state and a socket of its own.
type Signer struct {
	*HSM
	Socket, State, token string
	// Process is nil unless it runs.
	Process *os.Process
}

// Signer returns one that is not yet started.
func (h *HSM) Signer(name, token string) *Signer {
	s := &Signer{HSM: h, Socket: filepath.Join(h.Dir, name+".sock"), State: filepath.Join(h.Dir, name), token: token}
	h.t.Cleanup(func() {
		if s.Kill(); h.t.Failed() {
			log, _ := os.ReadFile(s.State + ".log")
			h.t.Logf("signer %s:\n%s", name, log[max(0, len(log)-1500):])
		}
	})
	return s
}

// Command returns ferry-signer with these arguments, and the signer's settings in its variables.
func (s *Signer) Command(args ...string) *exec.Cmd {
	cmd := exec.Command(s.Binary, args...)
	cmd.Env = append(os.Environ(), "SOFTHSM2_CONF="+s.Dir+"/conf", "FERRY_SIGNER_MODULE="+Module,
		"FERRY_SIGNER_TOKEN="+s.token, "FERRY_SIGNER_PIN_FILE="+s.Dir+"/pin", "FERRY_SIGNER_STATE="+s.State,
		"FERRY_SIGNER_SOCKET="+s.Socket)
	return cmd
}

// Run returns what a command that must succeed prints.
func (s *Signer) Run(args ...string) string {
	s.t.Helper()
	said, err := s.Command(args...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("ferry-signer %v: %v\n%s", args, err, said)
	}
	return string(said)
}

// Start returns once it serves.
func (s *Signer) Start() *Signer {
	s.t.Helper()
	log, err := os.OpenFile(s.State+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	s.must(err)
	defer log.Close()
	cmd := s.Command("serve")
	cmd.Stderr = log
	s.must(cmd.Start())
	s.Process = cmd.Process
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("unix", s.Socket); err == nil {
			s.must(conn.Close())
			return s
		} else if time.Now().After(deadline) {
			s.must(fmt.Errorf("the signer does not serve: %w", err))
		}
	}
}

// Kill ends it as a crash would.
func (s *Signer) Kill() {
	if s.Process != nil {
		_ = s.Process.Kill()
		_, _ = s.Process.Wait()
		s.Process = nil
	}
}
