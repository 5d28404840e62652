package cli_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestProcessesOutliveTheReaderOfTheirOutput(t *testing.T) {
	t.Parallel()
	apart := []string{"ledger port.node0", "ledger customs.node0", "gateway port.gateway0", "relay relay-0"}
	for _, lines := range [][]string{apart, {"up"}} {
		t.Run(lines[0], func(t *testing.T) {
			o := testnet.New(t)
			o.OK(append([]string{"init", "--relays", "1"}, testnet.Quick...)...)
			testnet.KeepPorts(t, o.Network())
			reader, writer, err := os.Pipe()
			o.Must(err)
			defer writer.Close()
			o.Must(reader.Close())
			var processes []*exec.Cmd
			for _, line := range lines {
				cmd := o.Command(t.Context(), strings.Fields(line)...)
				cmd.Stdout, cmd.Stderr = writer, writer
				o.Must(cmd.Start())
				processes = append(processes, cmd)
			}
			o.Eventually("call port/echo customs/echo hello", "executed")
			for _, cmd := range processes {
				o.Must(cmd.Process.Signal(syscall.SIGTERM))
				if err := cmd.Wait(); err != nil {
					t.Errorf("ferry %s: %v", cmd.Args[1:], err)
				}
			}
		})
	}
}

// A supervisor restarts only a process that has ended.
func TestAProcessThatFailsEndsThoughNobodyReadsWhy(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	reader, writer, err := os.Pipe()
	o.Must(err)
	defer reader.Close()
	defer writer.Close()
	pipe := int(writer.Fd())
	o.Must(syscall.SetNonblock(pipe, true))
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, os.Getpagesize()))
	}
	o.Must(syscall.SetNonblock(pipe, false))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := o.Command(ctx, "relay", "of-no-network")
	cmd.Stderr = writer
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", err)
	}
}
