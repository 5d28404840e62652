package gateway

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/wire/event"
)

// logBlocks is how many blocks a stream of logs reads in one of its token's turns.
const logBlocks = 256

// A logStream reads its blocks from the ledger. The feed has no logs, so a gateway pays for them only if an app asks.
type logStream struct {
	*gateway
	out      ferryv1connect.GatewayServiceLogsServerStream
	service  string
	encoding ferryv1.Encoding
	// start is the last cursor that was sent.
	start *ferryv1.Cursor
	// last is the last block of the present read.
	last uint64
}

// Logs implements the API.
func (g *gateway) Logs(
	ctx context.Context, req *ferryv1.LogsRequest, out ferryv1connect.GatewayServiceLogsServerStream,
) error {
	service, failure := g.registered(ctx, req.Service)
	if failure != nil {
		return cause.Error(failure)
	}
	start, err := g.resume(ctx, req.Cursor)
	if err != nil {
		return err
	}
	s := logStream{gateway: g, out: out, service: service.Name, encoding: req.Encoding, start: start}
	err = out.Send(&ferryv1.LogsResponse{Cursor: start})
	blocks := g.logs.NewReader(holdFor)
	for err == nil {
		err = inRoom(ctx, func() error { return s.read(ctx, blocks) })
	}
	return err
}

// read goes on from the last cursor that was sent.
func (s *logStream) read(ctx context.Context, blocks *feed.Reader) error {
	from := s.start.Height
	if _, err := s.feed.Await(ctx, from); err != nil {
		return err
	}
	s.last = min(max(s.feed.Height(), from), from+logBlocks-1)
	sections := []ledgerv1.Section{ledgerv1.Section_SECTION_LOGS}
	return s.history(ctx, blocks.Follow, &ledgerv1.FollowRequest{From: from, To: s.last, Sections: sections}, s.send)
}

// render gives a log as text if its JSON value would not fit a response.
func (s *logStream) render(data []byte, position uint32) *ferryv1.Log {
	log := &ferryv1.Log{Position: position}
	log.Data, log.Text, log.Json = content.Render(data, s.encoding)
	if proto.Size(log.Json) > pageBytes {
		log.Text, log.Json = string(data), nil
	}
	return log
}

// send reports a block that has nothing for the stream only if it ends a read.
func (s *logStream) send(block *ledgerv1.Block) error {
	var logs []*ferryv1.Log
	size, position := 0, uint32(0)
	flush := func(next *ferryv1.Cursor) error {
		next.Mark = s.mark(block.Height, block.TimeUnixMs)
		res := &ferryv1.LogsResponse{Height: block.Height, TimeUnixMs: block.TimeUnixMs, Logs: logs, Cursor: next}
		logs, size = nil, 0
		err := s.out.Send(res)
		if err == nil {
			s.start = next
		}
		return err
	}
	for e, err := range event.Logs(block.Logs) {
		if err != nil {
			return fmt.Errorf("logs of block %d: %w", block.Height, err)
		}
		if position++; e.Service != s.service || block.Height == s.start.Height && position <= s.start.Position {
			continue
		}
		log := s.render(e.Data, position-1)
		bytes := proto.Size(log) + content.ItemBytes
		if len(logs) > 0 && size+bytes > eventsBytes {
			if err := flush(&ferryv1.Cursor{Height: block.Height, Position: log.Position}); err != nil {
				return err
			}
		}
		logs, size = append(logs, log), size+bytes
	}
	if len(logs) == 0 && block.Height < s.last {
		return nil
	}
	return flush(&ferryv1.Cursor{Height: block.Height + 1})
}
