package firewalls_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/miniotest"
	"tidewater.example/ferry/internal/testkit/need"
	"tidewater.example/ferry/internal/testkit/testnet"
)

const enclosed = "FERRY_TEST_ENCLOSED"

// TestMain runs the tests in a namespace with no way out, which stands for the internet.
func TestMain(m *testing.M) {
	if os.Geteuid() != 0 || os.Getenv(enclosed) != "" {
		testnet.Main(m, nil)
	}
	tests := exec.Command(os.Args[0], os.Args[1:]...)
	tests.Env, tests.Stdout, tests.Stderr = append(os.Environ(), enclosed+"=1"), os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := tests.Run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// A world is one test's part of the internet. Its operator's processes face everybody at host.
type world struct {
	*testnet.Operator
	host string
	// store is the URL of MinIO, which has the buckets ferry and documents.
	store string
	// proxy is nil while tinyproxy is down.
	proxy     *exec.Cmd
	proxyPort int
}

// numbers tells worlds and sites apart.
var numbers atomic.Int32

func newWorld(t *testing.T) *world {
	need.Tool(t, os.Geteuid() == 0, "run as root, which may make namespaces")
	for _, name := range []string{"tinyproxy", "nft", "ip", "nsenter"} {
		need.Program(t, name)
	}
	t.Parallel()
	n := int(numbers.Add(1))
	w := &world{Operator: testnet.New(t), host: fmt.Sprint("198.51.100.", n), proxyPort: 3100 + n}
	t.Cleanup(w.LogOnFailure)
	w.shell("ip link set lo up; ip address add " + w.host + "/32 dev lo")
	url, s3 := miniotest.Start(t, t.TempDir(), "user", "password")
	w.Must(s3.MakeBucket(t.Context(), "documents", minio.MakeBucketOptions{}))
	w.store = "http://" + w.publish("tcp", strings.Split(url, "/")[2])
	w.Env = func(string) []string { return []string{"AWS_ACCESS_KEY_ID=user", "AWS_SECRET_ACCESS_KEY=password"} }
	w.startProxy()
	return w
}

func (w *world) shell(script string) {
	w.Helper()
	if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		w.Fatalf("%s: %v\n%s", script, err, said)
	}
}

func (w *world) file(name, content string) string {
	path := filepath.Join(w.TempDir(), name)
	w.Must(os.WriteFile(path, []byte(content), 0o700))
	return path
}

// background runs a program until the test ends.
func (w *world) background(namespaces uintptr, args ...string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: namespaces, Pdeathsig: syscall.SIGKILL}
	w.Must(cmd.Start())
	w.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

func (w *world) until(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("it never came about that " + what)
		}
	}
}

func (w *world) startProxy() {
	settings := fmt.Sprintf("Port %d\nListen 0.0.0.0\nBasicAuth ferry secret\nMaxClients 500\nLogLevel Critical\n",
		w.proxyPort)
	w.proxy = w.background(0, "tinyproxy", "-d", "-c", w.file("tinyproxy.conf", settings))
	w.until("the proxy listens", func() bool { return listens(fmt.Sprint("127.0.0.1:", w.proxyPort)) })
}

func (w *world) killProxy() {
	w.Must(w.proxy.Process.Kill())
	_, w.proxy = w.proxy.Wait(), nil
}

func listens(address string) bool {
	conn, err := net.DialTimeout("tcp", address, time.Minute)
	return err == nil && conn.Close() == nil
}

// publish gives a server of this namespace an address on the world's host.
func (w *world) publish(network, address string) string {
	listener, err := net.Listen("tcp", w.host+":0")
	w.Must(err)
	w.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) { _, _ = io.Copy(to, from); _ = to.Close() }
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if server, err := net.Dial(network, address); err == nil {
				go pass(server, caller)
				go pass(caller, server)
			} else {
				_ = caller.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// A site is a member's own network. It can dial nothing outside but the proxy. The world reaches it at outer, if at
// all, and has no route to inner.
type site struct {
	*testnet.Operator
	name, inner, outer string
	proxy              string
	// shell runs a script inside.
	shell func(script string)
}

// newSite refuses inbound connections, but to the given ports.
func (w *world) newSite(name string, open ...int) *site {
	n := numbers.Add(1)
	s := &site{Operator: testnet.New(w.TB), name: name, inner: fmt.Sprintf("10.0.%d.1", n)}
	s.Cleanup(s.LogOnFailure)
	router := fmt.Sprintf("198.18.%d.1", n)
	s.outer, s.proxy = fmt.Sprintf("198.18.%d.2", n), fmt.Sprintf("%s:%d", router, w.proxyPort)
	pid := strconv.Itoa(w.background(syscall.CLONE_NEWNET, "sleep", "infinity").Process.Pid)
	s.shell = func(script string) { w.shell("nsenter -n -t " + pid + " sh " + w.file("script", script)) }
	var opened string
	for _, port := range open {
		opened += fmt.Sprintf("tcp dport %d accept; ", port)
	}
	rules := w.file("rules", fmt.Sprintf(`table inet wall {
		chain in { type filter hook input priority 0; iif lo accept; ct state established,related accept; %s
			meta l4proto tcp reject with tcp reset; }
		chain out { type filter hook output priority 0; oif lo accept; ct state established,related accept;
			ip daddr %s tcp dport %d accept; tcp flags syn / syn,ack reject with tcp reset; }
	}`, opened, router, w.proxyPort))
	w.shell(fmt.Sprintf(`ip link add site%[1]d type veth peer name uplink netns %[2]s
		ip address add %[3]s/24 dev site%[1]d; ip link set site%[1]d up
		nsenter -n -t %[2]s sh -ec 'ip link set lo up; ip address add %[5]s/32 dev lo
			ip address add %[4]s/24 dev uplink; ip link set uplink up; ip route add default via %[3]s; nft -f %[6]s'`,
		n, pid, router, s.outer, s.inner, rules))
	self, err := os.Executable()
	w.Must(err)
	s.Binary = w.file("ferry", fmt.Sprintf(`#!/bin/sh
		export FERRY_PROXY=${FERRY_PROXY-http://ferry:secret@%s} FERRY_NO_PROXY=10.0.0.0/8,%s
		export AWS_ACCESS_KEY_ID=user AWS_SECRET_ACCESS_KEY=password FERRY_DOCUMENTS=%s/documents
		export FERRY_DOCUMENTS_ACCESS_KEY_ID=user FERRY_DOCUMENTS_SECRET_ACCESS_KEY=password
		exec nsenter -n -t %s %s "$@"`, s.proxy, s.outer, w.store, pid, self))
	return s
}

// start starts the member's processes that are not running.
func (s *site) start() {
	s.Helper()
	specs := launch.Specs(s.Layout, slices.DeleteFunc(s.Network().Processes(), func(p netfile.Process) bool {
		old := s.Group.Process(p.Name)
		return !strings.HasPrefix(p.Name, s.name+".") || old != nil && old.State() == nil
	}))
	for i := range specs {
		specs[i].Binary = s.Binary
	}
	s.Must(s.Group.StartAll(s.Context(), specs))
}

// run starts a command that serves.
func run(o *testnet.Operator, name string, args ...string) {
	o.Helper()
	p, err := o.Group.Start(launch.Spec{
		Name: name, Binary: o.Binary, Args: append(args, "--dir", o.Layout.Dir),
		Log: filepath.Join(o.Layout.Dir, "logs", name+".log"),
	})
	o.Must(err)
	o.Must(p.WaitReady(o.Context()))
}

// tryWith runs a command with one more setting, and returns all that it says.
func (s *site) tryWith(setting, line string) (string, error) {
	cmd := s.Command(s.Context(), strings.Fields(line)...)
	cmd.Env = append(cmd.Env, setting)
	said, err := cmd.CombinedOutput()
	return string(said), err
}

// found has members, which have each run `member init`, swap their files.
func found(members ...*testnet.Operator) {
	var files []string
	for _, o := range members {
		own, _ := filepath.Glob(filepath.Join(o.Layout.Dir, "*.member.toml"))
		files = append(files, own...)
	}
	for _, o := range members {
		o.OK(append([]string{"member", "assemble"}, files...)...)
	}
}
