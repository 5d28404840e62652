package brokertest

import (
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/merkle"
	"tidewater.example/ferry/internal/wire/route"
)

// Forge has the ledger's validators attest any messages as the destination's next segment, with an ack of all it sent.
func (l *Ledger) Forge(destination *Ledger, messages ...route.Message) []byte {
	l.t.Helper()
	var body []byte
	for _, m := range messages {
		body = m.AppendTo(body)
	}
	root, _, _ := new(merkle.Builder).HashRecords(body) // Each record has its length.
	receiver, _, _ := destination.View().Receiver(l.Name)
	sent, _, _ := destination.View().Outgoing(l.Name)
	seal := route.Seal{
		Network: Network, Source: l.Name, Destination: destination.Name, Head: receiver.Cursor.Next(root), Ack: sent,
	}
	commitment := route.Commit([][]byte{seal.Statement()})
	header := quorum.Header{Height: l.Env.Height, TimeMs: l.Env.Time.UnixMilli(), Commitment: commitment.Root()}
	attestation, err := quorum.Attest(receiver.Root, l.Keys, header)
	if err != nil {
		l.t.Fatal(err)
	}
	return route.EncodeDelivery(receiver.Cursor.Link, [][]byte{body}, commitment.Prove(0, attestation))
}

// Messages decodes the body of a segment.
func Messages(body []byte) (messages []route.Message) {
	for r := codec.NewReader(route.Unsalted(body)); r.Len() > 0; {
		messages = append(messages, route.ReadMessage(&r))
	}
	return messages
}
