package route

import "tidewater.example/ferry/internal/wire/codec"

// MaxQueues bounds the messages of kind Backlog in one segment.
const MaxQueues = 64

// A Queue is the body of a message of kind Backlog: the calls of the receiver's that its sender's block left undecided.
type Queue struct {
	// Callee is a service that was short of time, or empty for the route as a whole.
	Callee string
	// Waiting calls lacked only their turn. Those that are Aside wait for their own pair or callee.
	Waiting, Aside uint64
	// Behind says that the sender has had no room for the route's deliveries, so its unacked calls wait too.
	Behind bool
}

// Encode gives the message's body.
func (q Queue) Encode() []byte {
	return codec.AppendBool(codec.AppendUints(codec.AppendBytes(nil, q.Callee), q.Waiting, q.Aside), q.Behind)
}

// DecodeQueue decodes what Encode wrote.
func DecodeQueue(body []byte) (Queue, error) {
	r := codec.NewReader(body)
	q := Queue{Callee: r.Text(), Waiting: r.Uint(), Aside: r.Uint(), Behind: r.Bool()}
	if q.Callee != "" && !ValidName(q.Callee) {
		r.Fail()
	}
	return q, r.Done()
}
