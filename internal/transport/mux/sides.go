package mux

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/gauge"
)

// A kernel's default buffers let one TCP connection move about 3 MB in a round trip. So a client that moves much over
// a long link adds side connections, among which both ends spread their large writes. See journal/far-links.md.
//
// The sides are agreed in pongs, which a server that knows nothing of them ignores. A pong's call number says which.
const (
	// askPong has a token that the client made up, and its round trip in microseconds. grantPong has that token.
	askPong = iota + 1
	grantPong
	// joinPong is the first frame of a side, and joinedPong answers it on the main connection. Each has the token and
	// the side's number.
	joinPong
	joinedPong
	// usePong has the token, and a byte that says whether its sender wants large writes spread.
	usePong
)

const (
	sideCount = 8
	// Over a shorter trip than farTrip, one connection moves 150 MB/s. No window allows for a longer one than farthest.
	farTrip, farthest = 20 * time.Millisecond, time.Second
	// The sides are dialled once bulkBytes have moved in one trip, so that they are there before they are needed.
	bulkBytes = 256 << 10
	// They are used from when fastBytes arrive in one trip, until it is half that. On a narrow link, which a queue
	// makes look long, they would only take the share of other connections.
	fastBytes = 1 << 20
	// sideBuffer takes all that a side's sender can have on its way.
	sideBuffer = 4 << 20
	// SideProcedure is what Server.Admit is asked about a side. It is refunded when the side ends.
	SideProcedure = "side"
)

type token [16]byte

// sides is what one end has of a connection's sides.
type sides struct {
	// trip is zero unless both ends have agreed to them.
	trip atomic.Int64
	// dial is a client's. It took dialled to make the main connection.
	dial     func(context.Context) (net.Conn, error)
	dialled  time.Duration
	dialling sync.WaitGroup

	// The connection's lock guards the rest.
	token   token
	bulk    gauge.Gauge
	askedAt time.Time
	sockets [sideCount]net.Conn
	// joined counts the sides that the server has. All are used or none.
	joined int
	// wanted is the other end's last word on their use.
	wanted bool

	// These are the reader's. wants is its own last word.
	arrived gauge.Gauge
	wants   bool
}

// ready needs the connection's lock.
func (s *sides) ready() bool { return s.wanted && s.joined == sideCount }

// noteArrival tells the other end when to use the sides.
func (c *conn) noteArrival(bytes int) {
	s := &c.sides
	trip := time.Duration(s.trip.Load())
	if trip == 0 {
		return
	}
	s.arrived.Add(time.Duration(c.heard.Load()), trip, bytes)
	if peak := s.arrived.Peak(); s.wants && peak >= fastBytes/2 || !s.wants && peak < fastBytes {
		return
	}
	var word byte
	if s.wants = !s.wants; s.wants {
		word = 1
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chat(usePong, kindPong, append(s.token[:], word))
}

// roundTrip is a client's shortest. Until it has had an echo it goes by the dial, which takes two.
func (c *conn) roundTrip() time.Duration { return cmp.Or(c.awaited.Trip(), c.sides.dialled/2) }

// noteBulk has a client ask for sides once they are worth having.
func (c *conn) noteBulk(bytes int) {
	if bytes < largeBytes || c.awaited == nil {
		return
	}
	trip := c.roundTrip()
	if trip < farTrip {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.sides
	if s.bulk.Add(time.Since(c.born), trip, bytes); s.bulk.Peak() >= bulkBytes && s.askedAt.IsZero() {
		_, _ = rand.Read(s.token[:]) // It never fails.
		s.askedAt = time.Now()
		c.chat(askPong, kindPong, binary.BigEndian.AppendUint32(s.token[:], uint32(min(trip, farthest).Microseconds())))
	}
}

// A joining ends a connection's life as a main one. Its socket is then a side of the connection that has the token.
type joining struct {
	token token
	side  int
}

func (joining) Error() string { return "it has become a side connection" }

// agree takes a pong about sides, under the lock.
func (c *conn) agree(which uint32, body []byte) error {
	s, server := &c.sides, c.accept != nil
	named, rest := token(body), body[len(token{}):]
	switch {
	case server && which == askPong && len(rest) == 4 && s.askedAt.IsZero():
		s.token, s.askedAt = named, time.Now()
		if _, taken := byToken.LoadOrStore(named, c); !taken {
			context.AfterFunc(c.ctx, func() { byToken.Delete(named) })
		}
		s.trip.Store(int64(min(time.Duration(binary.BigEndian.Uint32(rest))*time.Microsecond, farthest)))
		c.chat(grantPong, kindPong, named[:])
	case server && which == joinPong && len(rest) == 1 && rest[0] < sideCount && c.first:
		return joining{named, int(rest[0])}
	case named != s.token || s.askedAt.IsZero():
	case which == usePong && len(rest) == 1:
		s.wanted = rest[0] == 1
	case server:
	case which == grantPong && s.trip.Load() == 0:
		// The answer's own time shows if only a busy moment made the link look long.
		if trip := min(c.roundTrip(), time.Since(s.askedAt), farthest); trip >= farTrip {
			s.trip.Store(int64(trip))
			for side := range sideCount {
				s.dialling.Go(func() { c.dialSide(side) })
			}
		}
	case which == joinedPong && len(rest) == 1:
		s.joined++
	}
	return nil
}

// dialSide leaves the connection as it was if it fails.
func (c *conn) dialSide(side int) {
	socket, err := c.sides.dial(c.ctx)
	if err != nil {
		return
	}
	context.AfterFunc(c.ctx, func() { hangUp(socket) })
	c.awaited.hearUnderTLS(socket)
	widen(socket)
	c.mu.Lock()
	c.sides.sockets[side] = socket
	body := append(c.sides.token[:], byte(side))
	c.mu.Unlock()
	_, _ = socket.Write(append(header{uint32(len(body)), joinPong, kindPong}.append(nil), body...))
}

// byToken has the main connections of every Server, since a token is too long to be guessed or to clash.
var byToken sync.Map

// serveSide lends a socket to its main connection, and returns when either has ended.
func (server *Server) serveSide(ctx context.Context, socket net.Conn, j joining) {
	defer hangUp(socket)
	found, _ := byToken.Load(j.token)
	c, _ := found.(*conn)
	if c == nil {
		return
	}
	admission, refusal := server.admit(0, SideProcedure)
	if refusal != nil {
		return
	}
	if admission.Refund != nil {
		defer admission.Refund()
	}
	widen(socket)
	c.mu.Lock()
	vacant := c.sides.sockets[j.side] == nil
	if vacant {
		c.sides.sockets[j.side] = socket
		c.sides.joined++
		c.chat(joinedPong, kindPong, append(j.token[:], byte(j.side)))
	}
	c.mu.Unlock()
	if vacant && !wait(ctx, c.ctx.Done(), nil) {
		c.fail(errors.New("a side connection was closed"))
	}
}

// widen spares a side the kernel's tuning, which follows what is read. The sides are read by turns, so the one with the
// smallest buffer would keep all the others' from growing. See journal/cold-sides.md.
func widen(socket net.Conn) {
	if secure, ok := socket.(interface{ NetConn() net.Conn }); ok {
		if tuned, ok := secure.NetConn().(interface{ Widen(bytes int) }); ok {
			tuned.Widen(sideBuffer)
		}
	}
}

// hangUp closes under TLS. Closing that politely would wait for a peer that may not be reading.
func hangUp(socket net.Conn) {
	if secure, ok := socket.(interface{ NetConn() net.Conn }); ok {
		_ = secure.NetConn().Close()
	}
	_ = socket.Close()
}
