// Package querier runs contracts' Query handlers in processes of their own. Go can neither end a goroutine nor
// recover from a stack overflow, but a process can be ended, and ends alone.
//
// Such a process is the node's own program. It has no data and no key: it asks the node for each record that it reads.
package querier

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/kv"
)

// marker is in the environment of such a process. Its link is on descriptors 3 and 4, since a handler may print.
const marker = "FERRY_ANSWER_QUERIES"

// arguments are the program's before its main could take any out. Its contracts may depend on those.
var arguments = slices.Clone(os.Args)

// toQuerier starts a run, or answers its read.
type toQuerier struct {
	Service string
	Data    []byte
	// Found tells an empty record from none. Unreadable ends the run.
	Found, Unreadable bool
}

// toNode asks for a record, or ends a run. The first only says that the process is ready.
type toNode struct {
	Key, Output []byte
	// Refusal is the handler's error, if Refused.
	Refusal          string
	Refused, NoQuery bool
}

// Main must come first in a program that hosts contracts. It does not return in a process that a node has started
// for its queries. In any other, it lets nodes start those.
func Main(contracts map[string]contract.Contract) {
	if os.Getenv(marker) == "" {
		program.Store(untried)
		return
	}
	// It ends when its node does, which closes its input, whatever the handler is doing.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	node := &nodeLink{gob.NewDecoder(os.NewFile(3, "from the node")), gob.NewEncoder(os.NewFile(4, "to the node"))}
	b := broker.New(broker.Config{Contracts: contracts})
	for answer := (toNode{}); ; {
		answer = node.run(b, node.exchange(answer))
	}
}

// nodeLink is the node's state, as a run sees it.
type nodeLink struct {
	in  *gob.Decoder
	out *gob.Encoder
}

func (n *nodeLink) exchange(message toNode) (reply toQuerier) {
	if n.out.Encode(message) != nil || n.in.Decode(&reply) != nil {
		os.Exit(0)
	}
	return reply
}

func (n *nodeLink) Get(key []byte) []byte {
	switch record := n.exchange(toNode{Key: key}); {
	case record.Unreadable:
		panic(kv.Failure{Err: errors.New("the node has ended this query")})
	case record.Found && record.Data == nil:
		return []byte{}
	default:
		return record.Data
	}
}

func (n *nodeLink) run(b *broker.Broker, query toQuerier) (answer toNode) {
	var unreadable error // The node knows.
	defer kv.Catch(&unreadable)
	output, err := b.View(n).QueryContract(query.Service, query.Data)
	if err != nil {
		return toNode{Refusal: err.Error(), Refused: true, NoQuery: errors.Is(err, broker.ErrNoQuery)}
	}
	return toNode{Output: output}
}
