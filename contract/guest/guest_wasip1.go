package guest

import (
	"runtime"
	"time"
	"unsafe"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/abi"
)

//go:wasmimport ferry take
//go:noescape
func hostTake(to *byte)

//go:wasmimport ferry get
//go:noescape
func hostGet(key string) (size uint32)

//go:wasmimport ferry set
//go:noescape
func hostSet(key string, value *byte, size uint32)

//go:wasmimport ferry log
//go:noescape
func hostLog(data *byte, size uint32)

//go:wasmimport ferry ask
//go:noescape
func hostAsk(request uint32, record *byte, size uint32) (answerSize uint32)

//go:wasmimport ferry output
//go:noescape
func hostOutput(data *byte, size uint32)

// Every run starts from the memory as ferry_start left it, so these need no clearing.
var (
	served contract.Contract
	ctx    = context{Ask: ask}
	// room takes what the host gives, and spares the allocator's work for as long as it lasts.
	room []byte
)

const roomBytes = 32 << 10

// Serve names the module's contract. Call it from an init function.
func Serve(c contract.Contract) { served = c }

//go:wasmexport ferry_start
func start() uint32 {
	handlers := abi.SetOf(&served)
	room = make([]byte, roomBytes)
	warm()
	return uint32(handlers)
}

//go:wasmexport ferry_run
func run(handler, size uint32) uint32 {
	ctx.input.Decode(take(size))
	output, status := abi.Serve(&served, abi.Handler(handler), &ctx, &ctx.input)
	if len(output) > 0 {
		hostOutput(&output[0], uint32(len(output)))
	}
	return uint32(status)
}

// warm does once what each run would otherwise do again. It puts off the next collection, gives the allocator a span
// for each small size, and grows the stack.
func warm() {
	runtime.GC()
	for size := 8; size <= 8<<10; size += max(8, size/16&^7) {
		keptBytes, keptPointers = make([]byte, size), make([]*byte, size/8)
	}
	descend(32)
}

var (
	keptBytes    []byte
	keptPointers []*byte
)

//go:noinline
func descend(kib int) byte {
	var frame [1 << 10]byte
	if kib > 0 {
		frame[kib] = descend(kib - 1)
	}
	return frame[kib/2]
}

// take fetches the bytes that the host holds ready.
func take(size uint32) (taken []byte) {
	switch {
	case size == 0:
		return nil
	case int(size) <= len(room):
		taken, room = room[:size:size], room[size:]
	default:
		taken = make([]byte, size)
	}
	hostTake(&taken[0])
	return taken
}

func ask(request abi.Request, record []byte) []byte {
	return take(hostAsk(uint32(request), unsafe.SliceData(record), uint32(len(record))))
}

// context implements contract.Context.
type context struct {
	abi.Ask
	input abi.Record
}

func (*context) Get(key string) []byte { return take(hostGet(key)) }

func (*context) Set(key string, value []byte) {
	hostSet(key, unsafe.SliceData(value), uint32(len(value)))
}

func (*context) Delete(key string) { hostSet(key, nil, 0) }

func (*context) Log(data []byte) { hostLog(unsafe.SliceData(data), uint32(len(data))) }

func (c *context) Now() time.Time { return c.input.Now }

func (c *context) Height() uint64 { return c.input.Height }
