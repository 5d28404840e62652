package sites_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
)

var mounts = flag.Bool("mounts", false, "run the tests that mount a file system, which takes root and /dev/fuse")

// hangMount covers a directory with a FUSE mount that answers nothing until the test ends. take waits for a request,
// which no signal can then interrupt.
func (w *world) hangMount(dir string) (take func()) {
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	w.Must(err)
	w.Cleanup(func() { _, _ = syscall.Close(device), syscall.Unmount(dir, syscall.MNT_DETACH) })
	w.Must(syscall.Mount("hung", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device)))
	request := make([]byte, 1<<20)
	take = func() {
		_, err := syscall.Read(device, request)
		w.Must(err)
	}
	take()
	greeting := struct {
		Length, Error uint32
		Request       [8]byte
		Major, Minor  uint32
		Options       [4]uint32
	}{Length: 40, Request: [8]byte(request[8:]), Major: 7, Minor: 22}
	answer, err := binary.Append(nil, binary.NativeEndian, greeting)
	w.Must(err)
	_, err = syscall.Write(device, answer)
	w.Must(err)
	return take
}

func TestANodeThatIsKilledBesideAHungMountStartsAgain(t *testing.T) {
	if !*mounts {
		t.Skip("give -mounts")
	}
	archive := t.TempDir()
	w := start(t, func(port *netfile.LedgerPlan) { port.Archive, port.ValidatorCount = archive, 1 })
	w.Eventually("call port/echo bank/echo", "executed")
	take := w.hangMount(archive)
	w.Eventually("call port/echo bank/echo", "executed")
	take()
	node := w.Process("port.node0")
	w.Must(node.Signal(syscall.SIGKILL))
	w.Until("the node's first thread has ended", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Pid()))
		return err != nil || strings.Contains(string(status), "zombie")
	})

	ctx, cancel := context.WithTimeout(w.Ctx, 25*time.Second)
	defer cancel()
	var wrong error
	if said, err := w.Command(ctx, "ledger", "port.node0").CombinedOutput(); ctx.Err() == nil {
		if wrong = fmt.Errorf("its successor ends with %w: %s", err, said); !strings.Contains(string(said), "in use") {
			t.Fatal(wrong)
		}
	}
	openbug.Shows(t, "A node that is killed while its archive's mount hangs may not start again", wrong)
}
