package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/tomlfile"
	"tidewater.example/ferry/internal/wire/limit"
)

// Limits of a scenario. They keep a slip of the finger from filling a machine before it is reported.
const (
	mostFileBytes   = 1 << 20
	mostLedgers     = 1000
	mostRelays      = 5000
	mostHosts       = 1000
	mostValidators  = 256
	mostGateways    = 16
	mostServices    = 256
	mostFlows       = 200
	mostPairs       = 20_000_000
	mostCalls       = 500_000_000
	mostRate        = 10_000_000
	mostRepeats     = 10_000
	mostBodyBytes   = 256 << 10
	mostWaitMS      = 60_000
	mostCopies      = 16
	mostExecuteUS   = 60_000_000
	longestRunS     = 24 * 3600
	longestTimeoutS = 7 * 24 * 3600
	// shareSlack lets three shares of 0.33 pass for a whole.
	shareSlack = 0.02
)

// Read reads and checks a scenario file.
func Read(path string) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, mostFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > mostFileBytes {
		return nil, fmt.Errorf("%s is over 1 MiB, which no scenario needs", path)
	}
	return Parse(path, text)
}

// Parse checks a scenario and fills in its defaults. Each error names the file, a line and a field.
func Parse(name string, text []byte) (*Scenario, error) {
	s := &Scenario{Text: text}
	file, err := tomlfile.Decode(name, text, s)
	if err != nil {
		return nil, err
	}
	c := &checker{Scenario: s, file: file}
	// Each step relies on those before it.
	for _, step := range []func(){c.network, c.sites, c.flows, c.load, c.deals, c.faults, c.size} {
		if step(); c.errors != nil {
			return nil, errors.Join(c.errors...)
		}
	}
	return s, nil
}

// checker gathers a scenario's mistakes.
type checker struct {
	*Scenario
	file   *tomlfile.File
	errors []error
}

func (c *checker) fail(path, format string, args ...any) {
	c.errors = append(c.errors, c.file.Errorf(path, format, args...))
}

// require complains about each key that the table lacks.
func (c *checker) require(table string, keys ...string) {
	for _, key := range keys {
		if !c.file.Has(table + key) {
			c.fail(table+key, "is missing")
		}
	}
}

// within checks a number, if the file sets it.
func within[T int | float64](c *checker, path string, value, low, high T) {
	if c.file.Has(path) && (value < low || value > high || math.IsNaN(float64(value))) {
		c.fail(path, "%v is not from %s to %s", value, plain(float64(low)), plain(float64(high)))
	}
}

func plain(number float64) string { return fmt.Sprintf("%.12g", number) }

// span checks a range, if the file sets it.
func (c *checker) span(path string, r Range, high float64) {
	if c.file.Has(path) && (len(r) != 2 || !(0 <= r[0] && r[0] <= r[1] && r[1] <= high)) {
		c.fail(path, "must be [a, b] with 0 <= a <= b <= %s", plain(high))
	}
}

// unique checks that a name is set and is the first of its sort.
func (c *checker) unique(path, name string, seen map[string]bool) {
	if name == "" {
		c.fail(path, "is missing")
	} else if seen[name] {
		c.fail(path, "%q is used twice", name)
	}
	seen[name] = true
}

// whole checks that a mixture's shares add up to 1, and removes the slack.
func (c *checker) whole(path string, shares []*float64) {
	sum := 0.0
	for i, share := range shares {
		entry := fmt.Sprintf("%s[%d].", path, i)
		c.require(entry, "share")
		within(c, entry+"share", *share, 0, 1)
		sum += *share
	}
	if math.Abs(sum-1) > shareSlack {
		c.fail(path, "the shares add up to %s, not 1", plain(sum))
	}
	for _, share := range shares {
		*share /= sum
	}
}

var groupName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,39}$`)

func (c *checker) network() {
	c.unique("name", c.Name, map[string]bool{})
	c.require("", "load_s", "drain_s", "relays.count")
	within(c, "load_s", c.LoadS, 0.001, longestRunS)
	within(c, "drain_s", c.DrainS, 0, longestRunS)
	within(c, "relays.count", c.Relays.Count, 0, mostRelays)
	within(c, "bucket_mb_s", c.BucketMBs, 1, 100_000)
	within(c, "terms.pair_calls", c.Terms.PairCalls, 1, math.MaxInt32)
	within(c, "terms.pair_mib", c.Terms.PairMiB, 1, 1<<20)
	within(c, "terms.route_calls", c.Terms.RouteCalls, 2, math.MaxInt32)
	within(c, "terms.route_mib", c.Terms.RouteMiB, 1, 1<<20)
	within(c, "terms.intake_per_s", c.Terms.IntakePerS, 1, math.MaxInt32)
	names, ledgers := map[string]bool{}, 0
	for i := range c.Groups {
		group, path := &c.Groups[i], fmt.Sprintf("ledgers[%d].", i)
		c.require(path, "count")
		if c.unique(path+"group", group.Name, names); group.Name != "" &&
			(!groupName.MatchString(group.Name) || group.Name == "all") {
			c.fail(path+"group", "%q must be 1 to 40 of a-z, 0-9, '.', '_' and '-', and not \"all\"", group.Name)
		}
		within(c, path+"count", group.Count, 1, mostLedgers)
		within(c, path+"block_ms", group.BlockMS, 10, 600_000)
		if group.OwnPace = !c.file.Has(path + "block_ms"); group.OwnPace {
			group.BlockMS = netfile.NewBlockMS(group.Engine)
		}
		within(c, path+"jitter_ms", group.JitterMS, 0, group.BlockMS)
		within(c, path+"finality_ms", group.FinalityMS, 0, 3_600_000)
		within(c, path+"validators", group.Validators, 1, mostValidators)
		within(c, path+"block_steps", group.BlockSteps, 1, 10_000_000)
		within(c, path+"block_mib", group.BlockMiB, 1, 1024)
		within(c, path+"gateways", group.Gateways, 1, mostGateways)
		within(c, path+"key_window_s", group.KeyWindowS, limit.LeastKeyWindowS, limit.KeyWindowS)
		group.Engine, group.Validators = cmp.Or(group.Engine, EngineSim), cmp.Or(group.Validators, 4)
		group.BlockSteps, group.BlockMiB = cmp.Or(group.BlockSteps, 20_000), cmp.Or(group.BlockMiB, 32)
		group.Gateways = cmp.Or(group.Gateways, c.defaultGateways())
		group.EmptyBlocks = cmp.Or(group.EmptyBlocks, new(group.Engine != EngineComet))
		if group.Engine != EngineSim && group.Engine != EngineComet && group.Engine != EngineCosmos {
			c.fail(path+"engine", "%q is not %q, %q or %q", group.Engine, EngineSim, EngineComet, EngineCosmos)
		}
		if group.Engine != EngineSim && group.Assist != nil {
			c.fail(path+"assist", "is only for simulated ledgers")
		}
		c.archive(path, group)
		ledgers += group.Count
	}
	if c.errors == nil && (ledgers < 2 || ledgers > mostLedgers) {
		c.fail("ledgers", "there are %d, and a network has 2 to %d", ledgers, mostLedgers)
	}
}

func (c *checker) archive(path string, group *Group) {
	if !c.file.Has(path + "archive_ms") {
		return
	}
	c.span(path+"archive_ms", group.ArchiveMS, mostWaitMS)
	if group.Engine != EngineComet {
		c.fail(path+"archive_ms", "needs engine = %q, since only such a ledger has off-site blocks", EngineComet)
	} else if c.file.Has(path+"archive") && !group.Archive {
		c.fail(path+"archive_ms", "does not go with archive = false")
	}
	group.Archive = true
}

// defaultGateways is one for each ledger, and a spare if gateways will be killed for good.
func (c *checker) defaultGateways() int {
	killsGateways := regexp.MustCompile(`^(gateways|hosts):\d`)
	if slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.Kind == Kill && killsGateways.MatchString(f.Target)
	}) {
		return 2
	}
	return 1
}

func (c *checker) flows() {
	if len(c.Classes)+len(c.Hot) > mostFlows {
		c.fail("routes", "there are over %d classes and hot entries", mostFlows)
		return
	}
	c.traffic("", c.Traffic)
	c.Traffic = c.inherit(Traffic{
		RequestBytes: []Size{{1, Range{100, 400}}},
		ResultBytes:  []Size{{1, Range{8, 64}}},
		Timeouts:     []Timeout{{Share: 1, S: Range{600, 600}}},
		App:          new(App),
	})
	names, pairs := map[string]bool{}, 0
	var shares []*float64
	for i := range c.Classes {
		class, path := &c.Classes[i], fmt.Sprintf("routes[%d].", i)
		c.unique(path+"name", class.Name, names)
		c.require(path, "routes", "pairs")
		within(c, path+"routes", class.Routes, 1, mostLedgers*mostLedgers)
		within(c, path+"pairs", class.Pairs, 1, mostPairs)
		if most := c.ends(path, class.From, class.To); most > 0 && class.Routes > most {
			c.fail(path+"routes", "there are only %d from %s to %s", most, class.From, class.To)
		}
		c.traffic(path, class.Traffic)
		c.services(path, &class.Services)
		shares, pairs = append(shares, &class.Share), pairs+class.Pairs
	}
	if shares != nil {
		c.whole("routes", shares)
	}
	if c.file.Has("pairs") && c.Pairs != pairs {
		c.fail("pairs", "is %d, but the classes under routes have %d", c.Pairs, pairs)
	}
	c.Pairs = pairs
	clear(names)
	for i := range c.Hot {
		c.unique(fmt.Sprintf("hot[%d].name", i), c.Hot[i].Name, names)
		c.hot(fmt.Sprintf("hot[%d].", i), &c.Hot[i])
		pairs += c.Hot[i].Pairs
	}
	if c.errors == nil && pairs > mostPairs {
		c.fail("routes", "there are %d pairs, over the limit of %d", pairs, mostPairs)
	}
}

func (c *checker) hot(path string, hot *Hot) {
	c.require(path, "rps_each")
	c.ends(path, hot.From, hot.To)
	within(c, path+"pairs", hot.Pairs, 1, mostPairs)
	within(c, path+"rps_each", hot.RPSEach, 0, mostRate)
	c.span(path+"window_s", hot.WindowS, math.Inf(1))
	c.traffic(path, hot.Traffic)
	c.services(path, &hot.Services)
	hot.Pairs = cmp.Or(hot.Pairs, 1)
	if hot.WindowS == nil {
		hot.WindowS = Range{0, c.LoadS}
	}
	for i, stall := range hot.Stalls {
		entry := fmt.Sprintf("%sstalls[%d].", path, i)
		c.require(entry, "at_s", "for_s")
		within(c, entry+"at_s", stall.AtS, 0, c.LoadS)
		within(c, entry+"for_s", stall.ForS, 0.001, math.Inf(1))
	}
}

// services defaults to enough that none fills its half of a route's window before the route is full (R8).
func (c *checker) services(path string, count *int) {
	within(c, path+"services", *count, 1, mostServices)
	*count = cmp.Or(*count, 8)
}

// ends checks a flow's two selectors and returns how many routes there are between them.
func (c *checker) ends(path, from, to string) int {
	before := len(c.errors)
	for _, end := range [][2]string{{"from", from}, {"to", to}} {
		if _, err := c.Select(end[1]); err != nil {
			c.fail(path+end[0], "%v", err)
		}
	}
	if len(c.errors) > before {
		return 0
	}
	routes := len(c.spread(from, to, math.MaxInt))
	if routes == 0 {
		c.fail(path+"to", "a ledger does not call itself")
	}
	return routes
}

func (c *checker) traffic(path string, t Traffic) {
	c.sizes(path+"request_bytes", t.RequestBytes, mostBodyBytes)
	c.sizes(path+"result_bytes", t.ResultBytes, mostBodyBytes)
	c.sizes(path+"document_bytes", t.DocumentBytes, limit.DocumentBytes)
	if c.file.Has(path + "timeouts") {
		var shares []*float64
		for i := range t.Timeouts {
			timeout, entry := &t.Timeouts[i], fmt.Sprintf("%stimeouts[%d]", path, i)
			if c.file.Has(entry+".s") == c.file.Has(entry+".t") {
				c.fail(entry, "needs either s or t")
			}
			c.span(entry+".s", timeout.S, longestTimeoutS)
			c.span(entry+".t", timeout.T, 1e6)
			shares = append(shares, &timeout.Share)
		}
		c.whole(path+"timeouts", shares)
	}
	if t.App == nil {
		return
	}
	path += "app."
	if t.App.Wasm && path != "app." {
		c.fail(path+"wasm", "all services share one contract, so set this in the scenario's own app")
	}
	within(c, path+"refuse", t.App.Refuse, 0, 1)
	within(c, path+"follow_on", t.App.FollowOn, 0, 1)
	within(c, path+"callback_fails", t.App.CallbackFails, 0, 1)
	within(c, path+"deferred", t.App.Deferred, 0, 1)
	within(c, path+"execute_us", t.App.ExecuteUS, 0, mostExecuteUS)
	within(c, path+"stall_limit_s", t.App.StallLimitS, 0.001, longestTimeoutS)
	if t.App.Worker && t.App.FollowOn > 0 {
		c.fail(path+"worker", "does not go with follow_on, which only a contract can do")
	}
	if t.App.Worker && t.App.Payments {
		c.fail(path+"worker", "does not go with payments, which only a contract parses")
	}
	c.span(path+"wait_ms", t.App.WaitMS, mostWaitMS)
	within(c, path+"copies", t.App.Copies, 1, mostCopies)
	for _, field := range []string{"wait_ms", "copies"} {
		if !t.App.Worker && c.file.Has(path+field) {
			c.fail(path+field, "needs worker = true")
		}
	}
	sum := 0.0
	for i, stall := range t.App.Stalls {
		entry := fmt.Sprintf("%sstalls[%d].", path, i)
		c.require(entry, "share", "for_s")
		within(c, entry+"share", stall.Share, 0, 1)
		c.span(entry+"for_s", stall.ForS, math.Inf(1))
		sum += stall.Share
	}
	if sum > 1+shareSlack {
		c.fail(path+"stalls", "the shares add up to %s, over 1", plain(sum))
	}
}

func (c *checker) sizes(path string, sizes []Size, mostBytes float64) {
	if !c.file.Has(path) {
		return
	}
	var shares []*float64
	for i := range sizes {
		entry := fmt.Sprintf("%s[%d].", path, i)
		c.require(entry, "range")
		c.span(entry+"range", sizes[i].Range, mostBytes)
		shares = append(shares, &sizes[i].Share)
	}
	c.whole(path, shares)
}

func (c *checker) load() {
	within(c, "popularity.zipf_s", c.Popularity.ZipfS, 0, 10)
	within(c, "popularity.zipf_q", c.Popularity.ZipfQ, 0, 1e9)
	if c.Popularity.ReshuffleS != 0 {
		within(c, "popularity.reshuffle_s", c.Popularity.ReshuffleS, c.LoadS/mostRepeats, longestRunS)
	}
	within(c, "clients.retry_after_s", c.Clients.RetryAfterS, 0.01, longestRunS)
	within(c, "clients.duplicate_share", c.Clients.DuplicateShare, 0, 1)
	if c.Clients.Keys = cmp.Or(c.Clients.Keys, KeysClient); c.Clients.Keys != KeysClient && c.Clients.Keys != KeysOwn {
		c.fail("clients.keys", "%q is not %q or %q", c.Clients.Keys, KeysClient, KeysOwn)
	}
	if len(c.Classes) > 0 && len(c.Rate) == 0 {
		c.fail("rate", "is missing")
	}
	earliest := 0.0
	for i, point := range c.Rate {
		path := fmt.Sprintf("rate[%d]", i)
		if len(point) != 2 {
			c.fail(path, "must be [time, calls a second]")
			continue
		}
		within(c, path+"[0]", point[0], earliest, longestRunS)
		within(c, path+"[1]", point[1], 0, mostRate)
		if earliest = point[0]; point[1] > 0 && len(c.Classes) == 0 {
			c.fail(path, "there is no class under routes to carry this rate")
		}
	}
	for i, burst := range c.Bursts {
		path := fmt.Sprintf("bursts[%d].", i)
		c.require(path, "at_s", "for_s", "extra_rps")
		if !slices.ContainsFunc(c.Classes, func(class Class) bool { return class.Name == burst.Class }) {
			c.fail(path+"route", "no class under routes is named %q", burst.Class)
		}
		within(c, path+"at_s", burst.AtS, 0, c.LoadS)
		within(c, path+"for_s", burst.ForS, 0, math.Inf(1))
		within(c, path+"extra_rps", burst.ExtraRPS, 0, mostRate)
	}
	names := map[string]bool{}
	for i, window := range c.Windows {
		path := fmt.Sprintf("windows[%d].", i)
		c.unique(path+"name", window.Name, names)
		c.require(path, "window_s")
		c.span(path+"window_s", window.WindowS, longestRunS)
	}
}

func (c *checker) size() {
	if calls := c.ExpectedCalls(); calls > mostCalls {
		c.fail("load_s", "the load comes to %.0f calls, over the limit of %d", calls, mostCalls)
	}
	if relays := c.MostRelays(); relays > mostRelays {
		c.fail("faults", "the roster grows to %d relays, over the limit of %d", relays, mostRelays)
	}
}
