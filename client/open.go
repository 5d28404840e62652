package client

import (
	"fmt"

	"tidewater.example/ferry/internal/network/netfile"
)

// Open returns a client for the gateways that a network file lists for one ledger.
func Open(networkFile, ledger, token string) (*Client, error) {
	gateways, err := Gateways(networkFile, ledger)
	if err != nil {
		return nil, err
	}
	return New(Config{Gateways: gateways, Token: token})
}

// Gateways returns the gateways that a network file lists for one ledger.
func Gateways(networkFile, ledger string) ([]Gateway, error) {
	network, err := netfile.Load(networkFile)
	if err != nil {
		return nil, err
	}
	found := network.Ledger(ledger)
	if found == nil || len(found.Gateways) == 0 {
		return nil, fmt.Errorf("client: %s lists no gateway for a ledger named %q", networkFile, ledger)
	}
	var gateways []Gateway
	for _, gateway := range found.Gateways {
		gateways = append(gateways, Gateway{Address: gateway.Address, Key: gateway.Key[:]})
	}
	return gateways, nil
}
