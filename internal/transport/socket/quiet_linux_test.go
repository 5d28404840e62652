package socket

import (
	"io"
	"net"
	"testing"
)

func TestAMessageAllocatesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()

	from, to, sent, got := Tune(dialled), Tune(accepted), []byte("vote"), make([]byte, 4)
	allocations := testing.AllocsPerRun(100, func() {
		if _, err := from.Write(sent); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(to, got); err != nil {
			t.Fatal(err)
		}
	})
	if allocations != 0 || string(got) != "vote" {
		t.Errorf("%q arrived, after %v allocations", got, allocations)
	}
}
