package wasm

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/digest"
	"tidewater.example/ferry/internal/wasm/meter"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/limit"
)

// The host's prices, in fuel. They are part of the rules, and docs/apps/module-interface.md lists them.
const (
	// Each call to the host costs priceHostCall, and 1 for every bytesPerFuel that it reads or writes.
	priceHostCall, bytesPerFuel = 200, 4
	priceGet, priceSet          = 4000, 4000
	priceAsk                    = 20_000
	// A request is decoded, and may be hashed and stored.
	priceAskedByte             = 4
	priceHash, priceHashedByte = 400, 4
	// These count towards a block's fuel, but cannot end a run.
	priceRun, priceCard = 2000, 100
)

const (
	// mostOutputBytes bounds a query's answer. The broker has lower limits on any other.
	mostOutputBytes = limit.HandlerBytes
	// mostErrorBytes is more than the broker keeps of an error's text, and bounds its work on the rest.
	mostErrorBytes = 4 << 10
)

// An imported function has its parameters in stack, and leaves its result there.
type imported struct {
	// signature has a letter for each parameter, a colon, and one for any result. An i32 is i, and an i64 is l.
	signature string
	run       func(in *instance, stack []uint64)
}

const wasi = "wasi_snapshot_preview1"

var imports = map[[2]string]imported{
	{"ferry", "take"}: {"i:", func(in *instance, s []uint64) {
		copy(in.write(s[0], uint64(len(in.pending))), in.pending)
	}},
	{"ferry", "get"}: {"ii:i", func(in *instance, s []uint64) {
		in.require(in.state != nil)
		in.burn(priceGet)
		in.pending = in.state.Get(string(in.read(s[0], s[1])))
		in.burn(int64(len(in.pending) / bytesPerFuel))
		s[0] = uint64(len(in.pending))
	}},
	{"ferry", "set"}: {"iiii:", func(in *instance, s []uint64) {
		in.writing(priceSet).Set(string(in.read(s[0], s[1])), in.read(s[2], s[3]))
	}},
	{"ferry", "log"}: {"ii:", func(in *instance, s []uint64) { in.writing(0).Log(in.read(s[0], s[1])) }},
	{"ferry", "ask"}: {"iii:i", func(in *instance, s []uint64) {
		ctx := in.writing(priceAsk + priceAskedByte*int64(uint32(s[2])))
		answer := abi.Answer(ctx, abi.Request(s[0]), bytes.Clone(in.read(s[1], s[2])))
		in.offer(&answer)
		s[0] = uint64(len(in.pending))
	}},
	{"ferry", "output"}: {"ii:", func(in *instance, s []uint64) {
		in.require(uint32(s[1]) <= mostOutputBytes)
		in.output = bytes.Clone(in.read(s[0], s[1]))
	}},
	{"ferry", "sha256"}: {"iii:", func(in *instance, s []uint64) {
		in.burn(priceHash + priceHashedByte*int64(uint32(s[1])))
		sum := digest.SHA256(in.read(s[0], s[1]))
		copy(in.write(s[2], uint64(len(sum))), sum[:])
	}},
	{"ferry", "crc32c"}: {"ii:i", func(in *instance, s []uint64) { s[0] = uint64(digest.CRC32C(in.read(s[0], s[1]))) }},

	// This much of WASI lets a language's runtime start. None of it has any state outside the run.
	{wasi, "args_sizes_get"}:    {"ii:i", noStrings},
	{wasi, "environ_sizes_get"}: {"ii:i", noStrings},
	{wasi, "args_get"}:          {"ii:i", succeed},
	{wasi, "environ_get"}:       {"ii:i", succeed},
	{wasi, "sched_yield"}:       {":i", succeed},
	{wasi, "proc_exit"}:         {"i:", forbid},
	{wasi, "poll_oneoff"}:       {"iiii:i", poll},
	{wasi, "random_get"}: {"ii:i", func(in *instance, s []uint64) {
		random := in.write(s[0], s[1])
		in.burn(int64(len(random)))
		for i := range random {
			random[i] = byte(i + 1)
		}
		s[0] = 0
	}},
	{wasi, "clock_time_get"}: {"ili:i", func(in *instance, s []uint64) {
		binary.LittleEndian.PutUint64(in.write(s[2], 8), uint64(in.burntBefore+in.burnt())/fuelPerNanosecond)
		s[0] = 0
	}},
	{wasi, "fd_write"}: {"iiii:i", func(in *instance, s []uint64) {
		var total uint32
		for vectors := in.read(s[1], min(uint64(uint32(s[2])), 1024)*8); len(vectors) > 0; vectors = vectors[8:] {
			total += binary.LittleEndian.Uint32(vectors[4:])
		}
		binary.LittleEndian.PutUint32(in.write(s[3], 4), total)
		s[0] = 0
	}},
}

// fuelPerNanosecond is the pace of a guest's clocks, which count its fuel.
const fuelPerNanosecond = 2

func succeed(_ *instance, s []uint64) { s[0] = 0 }

func forbid(in *instance, _ []uint64) { in.require(false) }

// poll takes only a wait for no time at all. Once it has had a timer, Go's runtime makes one at each collection.
func poll(in *instance, s []uint64) {
	const subscriptionBytes, eventBytes, userBytes, kindAt, timeoutAt, clock = 48, 32, 8, 8, 24, 0
	in.require(!in.unmended && uint32(s[2]) == 1)
	asked := bytes.Clone(in.read(s[0], subscriptionBytes))
	in.require(asked[kindAt] == clock && binary.LittleEndian.Uint64(asked[timeoutAt:]) == 0)
	event := in.write(s[1], eventBytes)
	clear(event[copy(event, asked[:userBytes]):])
	binary.LittleEndian.PutUint32(in.write(s[3], 4), 1)
	s[0] = 0
}

func noStrings(in *instance, s []uint64) {
	clear(in.write(s[0], 4))
	clear(in.write(s[1], 4))
	s[0] = 0
}

// noFile is every other function of WASI.
func noFile(_ *instance, s []uint64) {
	const badDescriptor = 8
	s[0] = badDescriptor
}

func signatureOf(function api.FunctionDefinition) string {
	letters := strings.NewReplacer(string(rune(api.ValueTypeI32)), "i", string(rune(api.ValueTypeI64)), "l")
	return letters.Replace(string(function.ParamTypes()) + ":" + string(function.ResultTypes()))
}

// link gives the module what it imports.
func (m *Module) link() error {
	hosts := map[string]wazero.HostModuleBuilder{}
	for _, function := range m.compiled.ImportedFunctions() {
		from, name, _ := function.Import()
		found, known := imports[[2]string{from, name}]
		switch signature := signatureOf(function); {
		case !known && from == wasi && strings.HasSuffix(signature, ":i"):
			found.run = noFile
		case !known:
			return fmt.Errorf("it imports %.80q from %.80q, which the interface lacks", name, from)
		case signature != found.signature:
			return fmt.Errorf("it imports %s with another type than the interface gives", name)
		}
		if hosts[from] == nil {
			hosts[from] = m.runtime.NewHostModuleBuilder(from)
		}
		hosts[from].NewFunctionBuilder().
			WithGoFunction(found, function.ParamTypes(), function.ResultTypes()).Export(name)
	}
	for _, host := range hosts {
		if _, err := host.Instantiate(context.Background()); err != nil {
			return err
		}
	}
	return nil
}

// errStopped is the panic that takes a run out of the guest.
var errStopped = errors.New("the host has stopped the run")

// Call implements api.GoFunction. It keeps a panic of the state for the broker, since wazero would turn that to text.
func (f imported) Call(ctx context.Context, stack []uint64) {
	in := ctx.Value(instanceKey{}).(*instance)
	defer func() {
		if cause := recover(); cause != nil {
			if !in.stopped {
				in.stopped, in.panicked = true, cause
			}
			panic(errStopped)
		}
	}()
	in.burn(priceHostCall)
	f.run(in, stack)
}

// require makes the run trap unless the guest has kept to the interface and its fuel.
func (in *instance) require(kept bool) {
	if !kept {
		in.stopped = true
		panic(errStopped)
	}
}

func (in *instance) burn(fuel int64) {
	left := int64(in.fuel.Get()) - fuel
	in.fuel.Set(uint64(left))
	in.require(left >= 0 || in.burnt() <= in.given)
}

func (in *instance) writing(fuel int64) contract.Context {
	in.require(in.writer != nil)
	in.burn(fuel)
	return in.writer
}

// read takes two i32, whose upper halves an engine may have left unclean.
func (in *instance) read(at, size uint64) []byte {
	at, size = uint64(uint32(at)), uint64(uint32(size))
	in.require(at+size <= uint64(len(in.memory)))
	in.burn(int64(size / bytesPerFuel))
	return in.memory[at : at+size : at+size]
}

func (in *instance) write(at, size uint64) []byte {
	part, from := in.read(at, size), int(uint32(at))
	for card := from >> meter.CardBits; card <= (from+len(part))>>meter.CardBits; card++ {
		in.marks[card] = 1
	}
	return part
}
