// Package pgtest runs Debian's PostgreSQL for a test, on a socket of the test's own.
package pgtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/turn"
)

// Server is a database server, with the superuser ferry. It stops with the test.
type Server struct {
	// Programs is the directory of PostgreSQL's programs, and Dir that of the server's socket.
	Programs, Dir string

	t        testing.TB
	owner    *syscall.Credential
	settings []string
	process  *exec.Cmd
	ended    chan struct{}
}

// New makes and starts a server with the given settings, each written name=value. It skips the test if PostgreSQL is
// not installed.
func New(t testing.TB, settings ...string) *Server {
	turn.Wait(t, 8)
	s := prepare(t, settings)
	s.run(filepath.Join(s.Programs, "initdb"), "--no-sync", "--auth=trust", "--username=ferry", "--encoding=UTF8",
		"--locale=C", "data")
	conf, err := os.OpenFile(filepath.Join(s.Dir, "data", "postgresql.conf"), os.O_APPEND|os.O_WRONLY, 0)
	s.must(err)
	_, err = fmt.Fprintf(conf, "include_if_exists '../%s'\n", startingConf)
	s.must(errors.Join(err, conf.Close()))
	s.Start()
	return s
}

// Backup copies the server's data as it is now, for a server that is not yet started. The flags go to
// pg_basebackup.
func (s *Server) Backup(flags ...string) *Server {
	copied := prepare(s.t, s.settings)
	copied.run(filepath.Join(s.Programs, "pg_basebackup"),
		append(flags, "-d", s.Database(), "--checkpoint=fast", "--no-sync", "-D", "data")...)
	return copied
}

func prepare(t testing.TB, settings []string) *Server {
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	need.Tool(t, len(installed) > 0, "install Debian's postgresql")
	s := &Server{Programs: installed[0], t: t, settings: settings}
	// A socket's path is short, and the server's user cannot enter the test's own directory.
	var err error
	s.Dir, err = os.MkdirTemp("", "ferry-postgres")
	s.must(err)
	t.Cleanup(func() {
		s.Kill()
		if log, _ := os.ReadFile(filepath.Join(s.Dir, "log")); t.Failed() {
			t.Logf("PostgreSQL:\n%s", log[max(0, len(log)-3000):])
		}
		_ = os.RemoveAll(s.Dir)
	})
	if os.Geteuid() == 0 {
		// The server refuses to run as root.
		owner, err := user.Lookup("postgres")
		s.must(err)
		uid, _ := strconv.Atoi(owner.Uid)
		gid, _ := strconv.Atoi(owner.Gid)
		s.must(os.Chown(s.Dir, uid, gid))
		s.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	}
	return s
}

// Database is the connection string.
func (s *Server) Database() string { return fmt.Sprintf("host=%s user=ferry dbname=postgres", s.Dir) }

func (s *Server) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *Server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.SysProcAttr = s.Dir, &syscall.SysProcAttr{Credential: s.owner}
	return cmd
}

func (s *Server) run(program string, args ...string) {
	if output, err := s.command(program, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

// startingConf has the settings of a server while it starts.
const startingConf = "starting.conf"

// Start returns once the server serves, and syncs its writes. It does not sync while it starts: after a crash or from a
// backup it would do so for each of a thousand files in turn, which takes a minute on a busy disk.
func (s *Server) Start() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	starting := filepath.Join(s.Dir, startingConf)
	s.must(os.WriteFile(starting, []byte("fsync = off\n"), 0o644))
	for {
		// A server does not start while a process of the last is still dying.
		if !s.runs() {
			s.launch()
		}
		conn, err := pgx.Connect(ctx, s.Database())
		if err == nil || ctx.Err() != nil {
			s.must(err)
			s.must(os.Remove(starting))
			for syncs := false; !syncs; {
				s.must(conn.QueryRow(ctx, "SELECT pg_reload_conf() AND current_setting('fsync')::bool").Scan(&syncs))
			}
			s.must(conn.Close(ctx))
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *Server) runs() bool {
	select {
	case <-s.ended:
		return false
	default:
		return s.process != nil
	}
}

func (s *Server) launch() {
	// With mmap, a server that is killed leaves no large segment of shared memory behind.
	args := []string{"-D", "data", "-k", s.Dir, "--listen_addresses=", "--dynamic_shared_memory_type=mmap"}
	for _, setting := range s.settings {
		args = append(args, "--"+setting)
	}
	log, err := os.OpenFile(filepath.Join(s.Dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	s.must(err)
	defer log.Close()
	process, ended := s.command(filepath.Join(s.Programs, "postgres"), args...), make(chan struct{})
	process.Stderr = log
	s.must(process.Start())
	s.process, s.ended = process, ended
	go func() { _ = process.Wait(); close(ended) }()
}

// Signal sends a signal to each of the server's processes, and returns how many it found. They are in sessions of their
// own, and a list of children is unreliable while some end. But all work in this server's private data directory.
func (s *Server) Signal(signal syscall.Signal) (found int) {
	directories, _ := filepath.Glob("/proc/[0-9]*/cwd")
	for _, link := range directories {
		if directory, _ := os.Readlink(link); directory == filepath.Join(s.Dir, "data") {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(link)))
			_ = syscall.Kill(pid, signal) // It may just have ended.
			found++
		}
	}
	return found
}

// Kill is a crash, which loses the transactions that did not wait for the disk.
func (s *Server) Kill() {
	if s.runs() {
		s.Signal(syscall.SIGSTOP)
		s.must(s.process.Process.Kill())
		<-s.ended
	}
	for s.Signal(syscall.SIGKILL) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	// A machine has only a few thousand segments, and nothing else frees that of a server which never starts again.
	if id, made := s.segment(); made {
		_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil) // An earlier Kill may have removed it.
	}
}

// segment is the ID of the server's shared memory, from the seventh line of its lock file.
func (s *Server) segment() (id int, made bool) {
	lock, _ := os.ReadFile(filepath.Join(s.Dir, "data", "postmaster.pid"))
	lines := strings.Split(string(lock), "\n")
	if len(lines) < 7 {
		return 0, false
	}
	var key uint64
	_, err := fmt.Sscan(lines[6], &key, &id)
	return id, err == nil
}
