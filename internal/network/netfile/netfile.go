// Package netfile reads, checks, writes and generates the network file, and says where a member keeps
// its keys and data.
//
// The file is public: names, addresses, public keys and token hashes. It gives each ledger its
// genesis, and each process the addresses and pinned keys of the others. Once a ledger runs, its own
// registry is the authority on everything but addresses, which members' records then change. A Network
// that Load or Generate returns comes from a valid file and has all its defaults filled in.
package netfile

import (
	"net"
	"slices"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/member"
)

// Network is the content of a network file.
type Network struct {
	Name         string   `toml:"name"`
	Members      []Member `toml:"members,multiline,inline,omitempty"`
	Relays       []Relay  `toml:"relays,multiline,inline,omitempty"`
	FormerRelays []Former `toml:"former_relays,multiline,inline,omitempty"`
	Ledgers      []Ledger `toml:"ledgers,omitempty"`

	// written and records are set once records have been laid over the file.
	written *Network
	records map[string]*member.Record
	// inner is the content of the file of inner addresses.
	inner []Inner
}

// Ledger is one member's ledger, with the processes that serve it.
type Ledger struct {
	Name   string `toml:"name"`
	Engine string `toml:"engine"`
	// Site names the place where its nodes run. The relays there carry what it sends.
	Site string `toml:"site,omitempty"`
	// Sites names the site of each of its nodes' hosts. It is not published.
	Sites map[string]string `toml:"sites,inline,omitempty"`
	// Joined is the edition of the file that first had the ledger: zero for founders. Its genesis is
	// the network as of that edition, so no later change to the file alters it.
	Joined int `toml:"joined,omitempty"`

	BlockMS     int   `toml:"block_ms"`
	JitterMS    int   `toml:"jitter_ms"`
	FinalityMS  int   `toml:"finality_ms"`
	BlockSteps  int   `toml:"block_steps"`
	BlockMiB    int   `toml:"block_mib"`
	EmptyBlocks *bool `toml:"empty_blocks"`
	// Assist, if false, makes a simulated ledger do nothing for Ferry that another's ledger would not.
	Assist *bool `toml:"assist,omitempty"`
	// PhaseMS is how long after each multiple of the interval a CometBFT ledger cuts. If nil, such ledgers are spread
	// evenly.
	PhaseMS *int `toml:"phase_ms,omitempty"`
	// KeyWindowS is how long the ledger at first remembers a dated key after its call has ended. Zero is an hour.
	KeyWindowS int64 `toml:"key_window_s,omitempty"`
	// Archive is the directory or the URL of the bucket to which old blocks move. If empty, they stay on the nodes.
	Archive string `toml:"archive,omitempty"`
	// ArchiveVersioned says that the archive keeps whatever a node overwrites or deletes. Only then do nodes delete
	// their own copies.
	ArchiveVersioned bool `toml:"archive_versioned,omitempty"`
	// OffSite has the validators of a CometBFT ledger attest a block only once the archive has a copy of it.
	OffSite bool `toml:"off_site,omitempty"`
	// Seed fixes a simulated ledger's planned block times.
	Seed int64 `toml:"seed"`
	// GenesisUnixMS is the block time of height 0.
	GenesisUnixMS int64 `toml:"genesis_unix_ms"`

	// Rules and ContractVersions are the versions at genesis. Those left out are the first.
	Rules            uint32            `toml:"rules,omitempty"`
	ContractVersions map[string]uint32 `toml:"contract_versions,inline,omitempty"`

	Admin identity.PublicKey `toml:"admin"`
	// TrustRoot takes the place of Validators on an attached ledger.
	TrustRoot *TrustRoot `toml:"trust_root,inline,omitempty"`
	// Validators is the set at genesis. It stays as it is when they rotate.
	Validators     []identity.PublicKey `toml:"validators,multiline,omitempty"`
	Nodes          []Node               `toml:"nodes,multiline,inline"`
	Gateways       []Gateway            `toml:"gateways,multiline,inline,omitempty"`
	Services       []Service            `toml:"services,multiline,inline,omitempty"`
	Tokens         []Token              `toml:"tokens,multiline,inline,omitempty"`
	Rotations      []Rotation           `toml:"rotations,multiline,inline,omitempty"`
	FormerGateways []Former             `toml:"former_gateways,multiline,inline,omitempty"`
	Terms          Terms                `toml:"terms"`

	// Retired is set by the member's record. Nobody need reach the ledger any more.
	Retired bool `toml:"-"`
	// Claimed takes the place of Validators if the ledger is known only from its member's record. It is as good as
	// that record's list of nodes, and proves no call.
	Claimed []identity.PublicKey `toml:"-"`
}

// Node is a process that runs a ledger: the only one if simulated, a validator on CometBFT, or an adapter.
type Node struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	// ConsensusAddress is where CometBFT validators reach each other.
	ConsensusAddress string             `toml:"consensus_address,omitempty"`
	Key              identity.PublicKey `toml:"key"`
	// Chain tells an attached ledger's engine how to reach the chain's own node.
	Chain map[string]string `toml:"chain,inline,omitempty"`
	// Inner is zero unless this machine is on the node's own network.
	Inner Inner `toml:"-"`
}

// Gateway is a ledger's front door for apps.
type Gateway struct {
	Name    string             `toml:"name"`
	Address string             `toml:"address"`
	Key     identity.PublicKey `toml:"key"`
	Joined  int                `toml:"joined,omitempty"`
}

// Relay is an entry of the roster. A relay listens on nothing.
type Relay struct {
	Name string             `toml:"name"`
	Key  identity.PublicKey `toml:"key"`
	// Host only says which machine's `ferry up --host` starts it.
	Host   string `toml:"host,omitempty"`
	Site   string `toml:"site,omitempty"`
	Joined int    `toml:"joined,omitempty"`
}

// Service is an app on a ledger.
type Service struct {
	Name string `toml:"name"`
	// Contract names the code that serves it: "echo", "worker", or one built into the binary.
	Contract string `toml:"contract"`
	// Callers may call it: "ledger/service", "ledger/*" or "*". Nobody may if it is empty.
	Callers []string `toml:"callers,omitempty"`
	// StallLimitMS is how long a call may wait at the head of a pair (R5). Zero means 30 s.
	StallLimitMS int64 `toml:"stall_limit_ms,omitempty"`
}

// Token lets the app that holds it act as some of a ledger's services.
type Token struct {
	Name     string             `toml:"name"`
	Hash     identity.TokenHash `toml:"hash"`
	Services []string           `toml:"services"`
}

// Interval is the planned time between blocks.
func (l *Ledger) Interval() time.Duration { return time.Duration(l.BlockMS) * time.Millisecond }

// Jitter is how far each block may stray from its slot.
func (l *Ledger) Jitter() time.Duration { return time.Duration(l.JitterMS) * time.Millisecond }

// Finality is the time from a block's cut until it is final.
func (l *Ledger) Finality() time.Duration { return time.Duration(l.FinalityMS) * time.Millisecond }

// BlockBytes is the capacity of a block.
func (l *Ledger) BlockBytes() int { return l.BlockMiB << 20 }

// MakesEmptyBlocks reports whether a block is made when there is nothing to put in it.
func (l *Ledger) MakesEmptyBlocks() bool {
	if l.EmptyBlocks == nil {
		return !l.Traits().Consensus
	}
	return *l.EmptyBlocks
}

// Assists reports whether a simulated ledger may use its knowledge of its own schedule.
func (l *Ledger) Assists() bool { return l.Assist == nil || *l.Assist }

// LatestValidators is the last set that the file knows of.
func (l *Ledger) LatestValidators() []identity.PublicKey {
	if len(l.Rotations) == 0 {
		return l.Validators
	}
	return l.Rotations[len(l.Rotations)-1].Validators
}

// Ledger returns the named ledger, or nil.
func (n *Network) Ledger(name string) *Ledger {
	return first(n.Ledgers, func(l *Ledger) bool { return l.Name == name })
}

// Relay returns the named relay, or nil.
func (n *Network) Relay(name string) *Relay {
	return first(n.Relays, func(r *Relay) bool { return r.Name == name })
}

// Node returns the named node, or nil.
func (l *Ledger) Node(name string) *Node {
	return first(l.Nodes, func(n *Node) bool { return n.Name == name })
}

// Gateway returns the named gateway, or nil.
func (l *Ledger) Gateway(name string) *Gateway {
	return first(l.Gateways, func(g *Gateway) bool { return g.Name == name })
}

func first[Entry any](list []Entry, matches func(*Entry) bool) *Entry {
	for i := range list {
		if matches(&list[i]) {
			return &list[i]
		}
	}
	return nil
}

// Role is the kind of a process, and the name of the command that runs it.
type Role string

// The roles, in the order in which a network is best started.
const (
	RoleLedger  Role = "ledger"
	RoleGateway Role = "gateway"
	RoleRelay   Role = "relay"
)

// Process is a node, gateway or relay. Names are unique among all of a network's processes.
type Process struct {
	Role Role
	Name string
	Key  identity.PublicKey
	Host string
	// Ledger, Index and Address are unset for a relay. Index is the place in Nodes or Gateways.
	Ledger  *Ledger
	Index   int
	Address string
	// Inner is a node's, and then gives Host.
	Inner Inner
}

// Reach is the address at which this machine dials the process.
func (p Process) Reach() string { return Node{Address: p.Address, Inner: p.Inner}.Reach() }

// Processes lists every node, then every gateway, then every relay.
func (n *Network) Processes() []Process {
	var nodes, gateways, relays []Process
	for i := range n.Ledgers {
		l := &n.Ledgers[i]
		for j, node := range l.Nodes {
			nodes = append(nodes,
				Process{RoleLedger, node.Name, node.Key, hostOf(node.Reach()), l, j, node.Address, node.Inner})
		}
		for j, gateway := range l.Gateways {
			host := hostOf(gateway.Address)
			gateways = append(gateways,
				Process{RoleGateway, gateway.Name, gateway.Key, host, l, j, gateway.Address, Inner{}})
		}
	}
	for _, relay := range n.Relays {
		relays = append(relays, Process{Role: RoleRelay, Name: relay.Name, Key: relay.Key, Host: relay.Host})
	}
	return slices.Concat(nodes, gateways, relays)
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address) // checked by Validate
	return host
}
