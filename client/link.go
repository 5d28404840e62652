package client

import (
	"fmt"

	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/internal/transport/failover"
)

// Link is the bare API of one gateway, with its key pinned and the token attached. It neither resends
// nor fails over: most programs want a Client.
type Link struct {
	ferryv1connect.GatewayServiceClient
	conn failover.Conn
}

// Dial returns a link, which connects when first used.
func Dial(gateway Gateway, token string) (*Link, error) { return Config{Token: token}.Dial(gateway) }

// Dial returns a link that has the Config's credentials.
func (cfg Config) Dial(gateway Gateway) (*Link, error) {
	var credentials credentials
	if err := credentials.take(cfg); err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	link, err := credentials.Dial(gateway.Address, gateway.Key)
	if err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	return &Link{link.GatewayServiceClient, link.Conn}, nil
}

// Close breaks the link's connection, and with it every request in progress.
func (l *Link) Close() { l.conn.Close() }
