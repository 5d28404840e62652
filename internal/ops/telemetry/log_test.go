package telemetry_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/ops/telemetry"
)

func TestALineIsWrittenBeforeItsAuthorGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		fmt.Fprintln(&telemetry.Log{Out: &out}, "last words")
		if out.String() != "last words\n" {
			t.Errorf("the log has %q", &out)
		}
	})
}

func TestALogWhoseReaderStopsHoldsUpNobodyAndCountsItsLosses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 5000
		reader, out := io.Pipe()
		dropped := make(chan int, 1)
		log := &telemetry.Log{Out: out, Dropped: func(count int) { dropped <- count; _ = out.Close() }}
		began := time.Now()
		for i := range lines {
			fmt.Fprintf(log, "%999d\n", i)
		}
		if waited := time.Since(began); waited > 50*time.Millisecond {
			t.Errorf("the authors waited for %v", waited)
		}
		read := 0
		for scanner := bufio.NewScanner(reader); scanner.Scan(); read++ {
			if scanner.Text() != fmt.Sprintf("%999d", read) {
				t.Fatalf("line %d is %q", read, scanner.Text())
			}
		}
		if lost := <-dropped; read < 1000 || read > 1100 || read+lost != lines {
			t.Errorf("%d lines were read, and %d said to be lost", read, lost)
		}
	})
}
