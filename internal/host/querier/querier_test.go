package querier

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/kv"
)

var contracts = map[string]contract.Contract{"app": {Query: query}, "mute": {}}

// hanging tells that a run in this process hangs, and released lets it go.
var hanging, released = make(chan struct{}), make(chan struct{})

func query(state contract.Reader, input []byte) ([]byte, error) {
	switch string(input) {
	case "pid":
		return strconv.AppendInt(nil, int64(os.Getpid()), 10), nil
	case "arguments":
		return []byte(strings.Join(os.Args[1:], " ")), nil
	case "refuse":
		return nil, errors.New("refused")
	case "panic":
		panic("on purpose")
	case "exit":
		os.Exit(1)
	case "hang":
		hanging <- struct{}{}
		<-released
	case "read":
		for range 100 {
			state.Get("key")
		}
	}
	return input, nil
}

// portTaken makes a child exit before Main, as a program does that opens a port first.
const portTaken = "QUERIER_TEST_PORT_TAKEN"

func TestMain(m *testing.M) {
	if os.Getenv(portTaken) != "" {
		os.Exit(1)
	}
	Main(contracts)
	os.Exit(m.Run())
}

func newLedger(t testing.TB) *brokertest.Ledger {
	return brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: contracts})[0]
}

func ask(t testing.TB, state kv.Reader, service, input string) (output []byte, err error) {
	run, err := Prepare(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer kv.Catch(&err)
	return run(t.Context(), state, service, []byte(input))
}

func TestAnotherProcessAnswersAsThisOneWould(t *testing.T) {
	l := newLedger(t)
	for _, input := range []string{"", "read", "refuse", "panic", string(make([]byte, 256<<10))} {
		want, wantErr := l.View().QueryContract("app", []byte(input))
		got, err := ask(t, l.State, "app", input)
		if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) || err != nil && err.Error() != wantErr.Error() {
			t.Errorf("%.10q gave %.10q and %v, want %.10q and %v", input, got, err, want, wantErr)
		}
	}
	if _, err := ask(t, l.State, "mute", ""); !errors.Is(err, broker.ErrNoQuery) {
		t.Errorf("a service with no handler gave %v", err)
	}
}

// A program may build its contracts from flags of its own.
func TestAnotherProcessHasTheProgramsArguments(t *testing.T) {
	want := strings.Join(os.Args[1:], " ")
	if got, err := ask(t, newLedger(t).State, "app", "arguments"); string(got) != want || err != nil {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

type damaged struct{ kv.Reader }

func (d damaged) Get(key []byte) []byte {
	if bytes.HasSuffix(key, []byte("key")) {
		panic(kv.Failure{Err: errors.New("damaged")})
	}
	return d.Reader.Get(key)
}

func TestOnlyAProcessThatHasEndedIsReplaced(t *testing.T) {
	l := newLedger(t)
	first, _ := ask(t, l.State, "app", "pid")
	if _, err := ask(t, damaged{l.State}, "app", "read"); !errors.As(err, new(kv.Failure)) {
		t.Errorf("a damaged state gave %v", err)
	}
	if again, _ := ask(t, l.State, "app", "pid"); !bytes.Equal(again, first) {
		t.Errorf("process %s answered after %s", again, first)
	}
	if _, err := ask(t, l.State, "app", "exit"); !errors.Is(err, ErrCrashed) {
		t.Errorf("an exit gave %v", err)
	}
	if next, err := ask(t, l.State, "app", "pid"); err != nil || bytes.Equal(next, first) {
		t.Errorf("process %s answered after %s had ended: %v", next, first, err)
	}
}

// afresh is as if no process had been started, and from now on each exits before Main.
func afresh(t *testing.T, state int32) {
	for p := takeIdle(); p != nil; p = takeIdle() {
		p.exited()
	}
	t.Setenv(portTaken, "yes")
	program.Store(state)
	t.Cleanup(func() { program.Store(untried) })
}

func TestAProgramThatCannotRunTwiceAnswersItsQueriesItself(t *testing.T) {
	l := newLedger(t)
	afresh(t, untried)
	_, _ = Prepare(l.Broker) // The gateway asks again.
	run, err := Prepare(l.Broker)
	if err != nil {
		t.Fatal(err)
	}
	askHere := func(input string) (output []byte, err error) {
		defer kv.Catch(&err)
		return run(t.Context(), l.State, "app", []byte(input))
	}
	if got, err := askHere("pid"); string(got) != strconv.Itoa(os.Getpid()) {
		t.Errorf("process %s answered: %v", got, err)
	}

	var endless sync.WaitGroup
	for range mostHere {
		endless.Go(func() { _, _ = askHere("hang") })
		<-hanging
	}
	if _, err := askHere("pid"); !errors.As(err, new(kv.Failure)) {
		t.Errorf("beside %d endless runs, another gave %v", mostHere, err)
	}
	for range mostHere {
		released <- struct{}{}
	}
	endless.Wait()
}

func TestAProgramThatHasRunTwiceNeverAnswersItsQueriesItself(t *testing.T) {
	l := newLedger(t)
	afresh(t, proven)
	for range 2 {
		if _, err := Prepare(l.Broker); err == nil {
			t.Fatal("a query would run in the node")
		}
	}
}

func BenchmarkAHundredReads(b *testing.B) {
	l := newLedger(b)
	for b.Loop() {
		if _, err := ask(b, l.State, "app", "read"); err != nil {
			b.Fatal(err)
		}
	}
}
