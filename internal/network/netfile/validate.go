package netfile

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	maxEdition  = 1 << 30
	maxReported = 20
	hourMS      = 3_600_000
)

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName returns an error unless name can name a network, ledger, process, service or token.
func CheckName(name string) error {
	if !route.ValidName(name) {
		return fmt.Errorf("%.80q is not a name: want %s", name, route.NameRule)
	}
	return nil
}

// CheckCaller returns an error unless pattern is "ledger/service", "ledger/*" or "*".
func CheckCaller(pattern string) error {
	ledger, service, _ := strings.Cut(pattern, "/")
	if pattern == "*" || CheckName(ledger) == nil && (service == "*" || CheckName(service) == nil) {
		return nil
	}
	return fmt.Errorf(`%.140q is not a caller: want "ledger/service", "ledger/*" or "*"`, pattern)
}

func validHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return hostPattern.MatchString(host)
}

// checker finds mistakes, and remembers the field that first used each value that must be unique.
type checker struct {
	errorf   func(field, format string, args ...any) error
	mistakes []error
	used     map[[2]string]string
}

// Validate returns the network's mistakes, each with its field.
func (n *Network) Validate() error {
	return n.check(func(field, format string, args ...any) error {
		return fmt.Errorf("%s: %s", field, fmt.Sprintf(format, args...))
	})
}

func (n *Network) check(errorf func(field, format string, args ...any) error) error {
	c := checker{errorf: errorf, used: map[[2]string]string{}}
	c.name("name", "network", n.Name)
	for i, relay := range n.Relays {
		at := fmt.Sprintf("relays[%d].", i)
		c.name(at+"name", "process", relay.Name)
		c.key(at+"key", relay.Key)
		c.site(at+"site", relay.Site)
		c.within(at+"joined", int64(relay.Joined), 0, maxEdition)
		if relay.Host != "" && !validHost(relay.Host) {
			c.addf(at+"host", "%.80q is not a host's name or IP", relay.Host)
		}
	}
	c.formers("former_relays", n.FormerRelays)
	c.members(n)
	for i := range n.Ledgers {
		at, l := fmt.Sprintf("ledgers[%d].", i), &n.Ledgers[i]
		c.name(at+"name", "ledger", l.Name)
		c.site(at+"site", l.Site)
		c.sites(at+"sites", l.Sites)
		if c.blocks(at, l) {
			c.terms(at+"terms.", l)
		}
		c.validators(at, l)
		c.processes(at, l)
		c.services(at, l)
	}
	if extra := len(c.mistakes) - maxReported; extra > 0 {
		c.mistakes = append(c.mistakes[:maxReported], fmt.Errorf("and %d more", extra))
	}
	return errors.Join(c.mistakes...)
}

// blocks reports whether the parameters, from which default terms derive, are sound.
func (c *checker) blocks(at string, l *Ledger) bool {
	before := len(c.mistakes)
	c.engine(at, l)
	c.add(at+"off_site", l.checkOffSite())
	if _, err := l.ArchiveURL(); err != nil {
		c.addf(at+"archive", "%v", err)
	}
	c.within(at+"joined", int64(l.Joined), 0, maxEdition)
	if c.within(at+"block_ms", int64(l.BlockMS), 1, hourMS) {
		c.within(at+"jitter_ms", int64(l.JitterMS), 0, int64(l.BlockMS))
		if l.PhaseMS != nil {
			c.within(at+"phase_ms", int64(*l.PhaseMS), 0, int64(l.BlockMS-1))
		}
	}
	c.within(at+"finality_ms", int64(l.FinalityMS), 0, hourMS)
	c.within(at+"block_steps", int64(l.BlockSteps), 2, 10_000_000)
	c.within(at+"block_mib", int64(l.BlockMiB), 1, 1024)
	if l.KeyWindowS != 0 {
		c.within(at+"key_window_s", l.KeyWindowS, limit.LeastKeyWindowS, limit.KeyWindowS)
	}
	c.within(at+"genesis_unix_ms", l.GenesisUnixMS, 0, 1<<43)
	return len(c.mistakes) == before
}

func (c *checker) terms(at string, l *Ledger) {
	if err := l.Terms.Validate(); err != nil {
		term, problem, _ := strings.Cut(err.Error(), " ")
		c.addf(at+term, "%s", problem)
	} else if l.Terms.DeliveryBytes > uint64(l.BlockBytes()) {
		c.addf(at+"delivery_bytes", "is %d, which is more than a block holds", l.Terms.DeliveryBytes)
	}
}

func (c *checker) validators(at string, l *Ledger) {
	if l.Traits().Attached {
		return
	}
	count := func(field string, keys []identity.PublicKey) {
		if len(keys) == 0 || len(keys) > limit.Validators {
			c.addf(field, "has %d keys: want 1 to %d", len(keys), limit.Validators)
		}
	}
	count(at+"validators", l.Validators)
	for i, key := range l.Validators {
		c.key(fmt.Sprintf("%svalidators[%d]", at, i), key)
	}
	last := l.Joined
	for i, rotation := range l.Rotations {
		at := fmt.Sprintf("%srotations[%d].", at, i)
		count(at+"validators", rotation.Validators)
		c.within(at+"edition", int64(rotation.Edition), int64(last)+1, maxEdition)
		last = rotation.Edition
	}
}

func (c *checker) formers(list string, formers []Former) {
	for i, former := range formers {
		at := fmt.Sprintf("%s[%d].", list, i)
		c.add(at+"name", CheckName(former.Name))
		c.within(at+"left", int64(former.Left), int64(former.Joined)+1, maxEdition)
		if former.Key.IsZero() {
			c.addf(at+"key", "is missing")
		}
	}
}

func (c *checker) processes(at string, l *Ledger) {
	c.key(at+"admin", l.Admin)
	c.formers(at+"former_gateways", l.FormerGateways)
	traits := l.Traits()
	switch {
	case traits.Simulated && len(l.Nodes) != 1:
		c.addf(at+"nodes", "has %d entries: a simulated ledger is one node", len(l.Nodes))
	case traits.Attached && len(l.Nodes) == 0:
		c.addf(at+"nodes", "is empty: an attached ledger needs an adapter")
	case traits.Consensus && len(l.Nodes) == 0:
		c.addf(at+"nodes", "is empty: a CometBFT ledger needs a node for each validator")
	}
	for i, node := range l.Nodes {
		at := fmt.Sprintf("%snodes[%d].", at, i)
		c.name(at+"name", "process", node.Name)
		c.address(at+"address", node.Address)
		c.key(at+"key", node.Key)
		if traits.Consensus {
			c.address(at+"consensus_address", node.ConsensusAddress)
		}
		if !traits.Attached && len(node.Chain) > 0 {
			c.addf(at+"chain", "is only for a ledger with a trust_root")
		}
	}
	for i, gateway := range l.Gateways {
		at := fmt.Sprintf("%sgateways[%d].", at, i)
		c.name(at+"name", "process", gateway.Name)
		c.address(at+"address", gateway.Address)
		c.key(at+"key", gateway.Key)
		c.within(at+"joined", int64(gateway.Joined), 0, maxEdition)
	}
}

// CheckSeats refuses a CometBFT ledger with too few nodes for the validators that the file knows of. It is not for a
// member's ledger in a running network, whose records may have taken away the nodes of former validators.
func (l *Ledger) CheckSeats() error {
	if validators := len(l.LatestValidators()); l.Traits().Consensus && len(l.Nodes) < validators {
		return fmt.Errorf("has %d nodes: a CometBFT ledger needs one for each of its %d validators", len(l.Nodes),
			validators)
	}
	return nil
}

func (c *checker) services(at string, l *Ledger) {
	c.add(at+"rules", registry.Versions{Rules: l.Rules}.Validate())
	c.add(at+"contract_versions", registry.Versions{Contracts: l.ContractVersions}.Validate())
	for i, service := range l.Services {
		field := fmt.Sprintf("%sservices[%d].", at, i)
		c.name(field+"name", at+"service", service.Name)
		c.add(field+"contract", CheckName(service.Contract))
		c.within(field+"stall_limit_ms", service.StallLimitMS, 0, 7*24*hourMS)
		for j, caller := range service.Callers {
			c.add(fmt.Sprintf("%scallers[%d]", field, j), CheckCaller(caller))
		}
	}
	for i, token := range l.Tokens {
		field := fmt.Sprintf("%stokens[%d].", at, i)
		c.name(field+"name", at+"token", token.Name)
		if token.Hash == (identity.TokenHash{}) {
			c.addf(field+"hash", "is missing")
		} else {
			c.unique(field+"hash", at+"hash", token.Hash.String())
		}
		for j, name := range token.Services {
			if name != "*" && !slices.ContainsFunc(l.Services, func(s Service) bool { return s.Name == name }) {
				c.addf(fmt.Sprintf("%sservices[%d]", field, j), "the ledger has no service %.80q", name)
			}
		}
	}
}

func (c *checker) addf(field, format string, args ...any) {
	c.mistakes = append(c.mistakes, c.errorf(field, format, args...))
}

func (c *checker) add(field string, err error) bool {
	if err != nil {
		c.addf(field, "%v", err)
	}
	return err == nil
}

func (c *checker) within(field string, value, least, most int64) bool {
	if value < least || value > most {
		c.addf(field, "is %d: want %d to %d", value, least, most)
		return false
	}
	return true
}

func (c *checker) unique(field, scope, value string) {
	if first, ok := c.used[[2]string{scope, value}]; ok {
		c.addf(field, "%s is already used by %s", value, first)
		return
	}
	c.used[[2]string{scope, value}] = field
}

func (c *checker) name(field, scope, name string) {
	if name == "" {
		c.addf(field, "is missing")
	} else if c.add(field, CheckName(name)) {
		c.unique(field, scope, name)
	}
}

func (c *checker) site(field, name string) {
	if name != "" {
		c.add(field, CheckName(name))
	}
}

// key insists that no key is used twice, since a ledger gives a caller its role by its key.
func (c *checker) key(field string, key identity.PublicKey) {
	if key.IsZero() {
		c.addf(field, "is missing")
		return
	}
	c.unique(field, "key", key.String())
}

func (c *checker) address(field, address string) {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || !validHost(host) {
		c.addf(field, "%.80q is not an address that others can reach: want host:port, such as 127.0.0.1:7001", address)
		return
	}
	c.unique(field, "address", net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(number, 10)))
}
