// Package connect has what the connectors share. A connector joins one service to a member's own system, and uses only
// the public client. See journal/connectors.md.
package connect

import (
	"fmt"
	"log/slog"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// Config is what every connector needs.
type Config struct {
	// Service is written `ledger/service`.
	Service string
	// Open returns a new client for the service's ledger.
	Open func() (*client.Client, error)
	// FromBlock is where a connector that has no cursor begins. It may be zero for a service with no history.
	FromBlock uint64
	// Connections bounds how many pairs the member's system works on at once.
	Connections int
	// ReadsTerms says that the member's system checks each leg against its deal's terms.
	ReadsTerms bool
	// ReadsAttachments says that it heeds the documents of the calls that it gets.
	ReadsAttachments bool
	Logger           *slog.Logger
	// Ready hears whether the connector is at work.
	Ready func(bool)
	// Gauges, unless nil, hears of the lag.
	Gauges func(Lag)
}

// Outgoing names a pair at its source.
func Outgoing(pair *ferryv1.Pair) string {
	return fmt.Sprintf("%s to %s lane %d", pair.From, pair.To, pair.Lane)
}

// Incoming names a pair at its destination.
func Incoming(pair *ferryv1.Pair) string {
	return fmt.Sprintf("%s from %s lane %d", pair.To, pair.From, pair.Lane)
}

// ParsePair undoes Outgoing or Incoming.
func ParsePair(name string) (pair *ferryv1.Pair, incoming bool, err error) {
	var way string
	pair = new(ferryv1.Pair)
	_, err = fmt.Sscanf(name, "%s %s %s lane %d", &pair.From, &way, &pair.To, &pair.Lane)
	if incoming = way == "from"; incoming {
		pair.From, pair.To = pair.To, pair.From
	}
	return pair, incoming, err
}

// Word spells a verdict, a reason or a cause as apps see it, such as rolled_back. It is empty for none.
func Word(value fmt.Stringer) string {
	_, word, _ := strings.Cut(strings.ToLower(value.String()), "_")
	return strings.TrimSuffix(word, "unspecified")
}
