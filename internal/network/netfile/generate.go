package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/wire/limit"
)

// AppToken names the token that Generate makes for each ledger.
const AppToken = "app"

// NewBlockMS is the pace that a new ledger of an engine gets unless its member chooses another. Only on CometBFT is
// that a budget, which costs nothing until calls use it. See journal/pace.md.
func NewBlockMS(engine string) int {
	if engine == Comet {
		return 200
	}
	return 500
}

// Plan is what Generate makes a network from.
type Plan struct {
	Name string
	// Member, if set, gets a record key.
	Member  string
	Ledgers []LedgerPlan
	// Relays is how many to make, named RelayPrefix-0 and up.
	Relays      int
	RelayPrefix string // "relay" if empty
	// Hosts are dealt the processes in turn; a gateway goes with a node of its ledger. Empty means loopback.
	Hosts []string
	// BasePort is the first port used on each host. Zero means a run of ports chosen at random.
	BasePort int
}

// LedgerPlan is a ledger without its keys and addresses.
type LedgerPlan struct {
	// Ledger gives the name, parameters, terms and services. What is zero takes its default; a zero
	// Seed is drawn at random.
	Ledger
	ValidatorCount int // 4 if zero
	GatewayCount   int // 1 if zero
	// AppServices are those as which AppToken may act. If nil it may act as any, even one that is added later.
	AppServices []string
	// Chain is the first content of each node's table of that name.
	Chain map[string]string
	// Outer, if set, has the address to publish for each node. That on its host is then its inner one.
	Outer []string
	// Fronted says that fronts have those addresses.
	Fronted bool
	// Attach, if set, completes an attached ledger that has its nodes. newAddress gives one on a node's host.
	Attach func(network string, l *Ledger, newAddress func(node int) string) error
}

// secrets are the files that go with a generated network. They are written only once it is known to
// be valid, so that a bad plan leaves nothing behind.
type secrets struct {
	layout Layout
	keys   map[string][]byte
	tokens map[string]string
	// err is the first failure of a signer.
	err error
}

// Generate makes a network, and writes its file, keys, tokens and gateway certificates into layout.
// A ledger named port has the nodes port.node0 and up, and the gateways port.gateway0 and up.
func Generate(layout Layout, plan Plan) (*Network, error) {
	if _, err := os.Stat(layout.File); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("%s: %w", layout.File, fs.ErrExist))
	}
	s := secrets{layout: layout, keys: map[string][]byte{}, tokens: map[string]string{}}
	hosts, err := newHosts(plan)
	if err != nil {
		return nil, err
	}
	network := &Network{Name: plan.Name}
	if plan.Member != "" {
		network.Members = []Member{{Name: plan.Member, Key: s.keyOf(signer.Admin, layout.RecordKey(plan.Member))}}
	}
	for _, ledgerPlan := range plan.Ledgers {
		ledger, err := s.ledger(ledgerPlan, hosts)
		if err == nil && ledgerPlan.Attach != nil {
			newAddress := func(node int) string { return hosts.address(hostOf(ledger.Nodes[node].Address)) }
			err = cmp.Or(ledgerPlan.Attach(plan.Name, &ledger, newAddress), hosts.err)
		}
		if err == nil && ledgerPlan.Outer != nil {
			err = ledger.publishAt(ledgerPlan.Outer, ledgerPlan.Fronted)
		}
		if err != nil {
			return nil, fmt.Errorf("ledger %s: %w", ledgerPlan.Name, err)
		}
		network.Ledgers = append(network.Ledgers, ledger)
	}
	for i := range plan.Relays {
		relay := Relay{Name: fmt.Sprintf("%s-%d", cmp.Or(plan.RelayPrefix, "relay"), i)}
		relay.Key = s.key(layout.ProcessKey(relay.Name))
		if len(plan.Hosts) > 0 {
			relay.Host = hosts.next()
		}
		network.Relays = append(network.Relays, relay)
	}
	if err := cmp.Or(s.err, network.Validate()); err != nil {
		return nil, err
	}
	for _, p := range network.Processes() {
		if entries, _ := os.ReadDir(layout.NodeData(p.Name)); len(entries) > 0 {
			return nil, fmt.Errorf("%s holds the data of an earlier network: %w", layout.NodeData(p.Name), fs.ErrExist)
		}
	}
	if err := s.write(network); err != nil {
		return nil, err
	}
	return network, network.Create(layout.File)
}

func (s *secrets) ledger(plan LedgerPlan, hosts *hosts) (Ledger, error) {
	l := plan.Ledger
	l.setDefaults()
	l.Seed = cmp.Or(l.Seed, rand.Int64N(1<<53))
	l.GenesisUnixMS = cmp.Or(l.GenesisUnixMS, time.Now().UnixMilli())
	l.Admin = s.keyOf(signer.Admin, s.layout.AdminKey(l.Name))
	if plan.ValidatorCount < 0 || plan.ValidatorCount > limit.Validators || plan.GatewayCount < 0 {
		return l, fmt.Errorf("want 1 to %d validators and at least one gateway", limit.Validators)
	}
	traits, nodes := l.Traits(), cmp.Or(plan.ValidatorCount, 4)
	var validators [][]byte
	for !traits.Attached && len(validators) < nodes {
		file, key := s.newKey(validatorsOf(&l))
		validators, l.Validators = append(validators, file), append(l.Validators, key)
	}
	if traits.Simulated {
		nodes = 1
	}
	gateways := cmp.Or(plan.GatewayCount, 1)
	for i, host := range hosts.nextNodes(nodes, gateways) {
		name := fmt.Sprintf("%s.node%d", l.Name, i)
		node := Node{Name: name, Address: hosts.address(host), Key: s.key(s.layout.ProcessKey(name))}
		node.Chain = maps.Clone(plan.Chain)
		if traits.Consensus {
			node.ConsensusAddress = hosts.address(host)
		}
		l.Nodes = append(l.Nodes, node)
	}
	for i, file := range validators {
		s.keys[keyFile(s.layout.SigningKeys(&l, i%nodes), l.Validators[i])] = file
	}
	for i := range gateways {
		host, name := hostOf(l.Nodes[i%nodes].Address), fmt.Sprintf("%s.gateway%d", l.Name, i)
		l.Gateways = append(l.Gateways,
			Gateway{Name: name, Address: hosts.address(host), Key: s.key(s.layout.ProcessKey(name))})
	}

	token := identity.NewToken()
	s.tokens[s.layout.Token(l.Name, AppToken)] = token
	if plan.AppServices == nil {
		plan.AppServices = []string{"*"}
	}
	l.Tokens = append([]Token{{AppToken, identity.HashToken(token), plan.AppServices}}, l.Tokens...)
	return l, hosts.err
}

func (s *secrets) key(path string) identity.PublicKey { return s.keyOf(signer.None, path) }

func (s *secrets) keyOf(kind signer.Kind, path string) (key identity.PublicKey) {
	s.keys[path], key = s.newKey(kind)
	return key
}

func (s *secrets) newKey(kind signer.Kind) (file []byte, key identity.PublicKey) {
	if s.err == nil {
		file, key, s.err = kind.New()
	}
	return file, key
}

func (s *secrets) write(network *Network) error {
	for path, file := range s.keys {
		if err := identity.WriteSecret(path, file); err != nil {
			return err
		}
	}
	for path, token := range s.tokens {
		if err := identity.WriteSecret(path, []byte(token+"\n")); err != nil {
			return err
		}
	}
	for _, l := range network.Ledgers {
		for _, gateway := range l.Gateways {
			if err := s.layout.WriteCertificate(gateway); err != nil {
				return err
			}
		}
	}
	return nil
}
