// Package scenario reads a benchmark's description and draws its traffic.
//
// Everything here is a pure function of the file and its seed. Each ledger's calls come from a
// stream of their own, so any machine can draw any ledger's share of the load and agree with the rest.
package scenario

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"time"
)

// Scenario is a checked scenario file. docs/review/scenarios.md describes each field.
type Scenario struct {
	// Text is the file as it was read.
	Text []byte `toml:"-"`

	Name    string  `toml:"name"`
	Seed    int64   `toml:"seed"`
	LoadS   float64 `toml:"load_s"`
	DrainS  float64 `toml:"drain_s"`
	Groups  []Group `toml:"ledgers"`
	Relays  Relays  `toml:"relays"`
	Sites   []Site  `toml:"sites"`
	Terms   Terms   `toml:"terms"`
	Pairs   int     `toml:"pairs"`
	Classes []Class `toml:"routes"`
	Hot     []Hot   `toml:"hot"`
	Bursts  []Burst `toml:"bursts"`
	Deals   Deals   `toml:"deals"`
	Traffic
	Popularity Popularity  `toml:"popularity"`
	Rate       [][]float64 `toml:"rate"`
	Clients    Clients     `toml:"clients"`
	Windows    []Window    `toml:"windows"`
	Faults     []Fault     `toml:"faults"`
	// BucketMBs, if set, is how many megabytes a second each server of buckets takes in.
	BucketMBs float64 `toml:"bucket_mb_s"`
}

// The engines that a group may name.
const (
	EngineSim   = "sim"
	EngineComet = "comet"
	// EngineCosmos needs the binary of the cosmos module.
	EngineCosmos = "cosmos"
)

// Group is a number of like ledgers.
type Group struct {
	Name        string `toml:"group"`
	Count       int    `toml:"count"`
	Engine      string `toml:"engine"`
	BlockMS     int    `toml:"block_ms"`
	JitterMS    int    `toml:"jitter_ms"`
	FinalityMS  int    `toml:"finality_ms"`
	Validators  int    `toml:"validators"`
	BlockSteps  int    `toml:"block_steps"`
	BlockMiB    int    `toml:"block_mib"`
	EmptyBlocks *bool  `toml:"empty_blocks"`
	Assist      *bool  `toml:"assist"`
	Gateways    int    `toml:"gateways"`
	KeyWindowS  int    `toml:"key_window_s"`
	Archive     bool   `toml:"archive"`
	// ArchiveMS, if set, makes each ledger write off-site blocks to a bucket whose requests take so much longer.
	ArchiveMS Range `toml:"archive_ms"`
	OneSite   bool  `toml:"one_site"`
	// OwnPace is set if the file gives no block_ms. Ferry then chooses when blocks fall.
	OwnPace bool `toml:"-"`
}

// Relays is the roster at the start.
type Relays struct {
	Count int `toml:"count"`
}

// Terms overrides what every ledger registers about its peers. Zero keeps a default.
type Terms struct {
	PairCalls  int `toml:"pair_calls"`
	PairMiB    int `toml:"pair_mib"`
	RouteCalls int `toml:"route_calls"`
	RouteMiB   int `toml:"route_mib"`
	IntakePerS int `toml:"intake_per_s"`
}

// Traffic is what calls look like. A class or a hot entry inherits each field that it leaves out.
type Traffic struct {
	RequestBytes []Size `toml:"request_bytes"`
	ResultBytes  []Size `toml:"result_bytes"`
	// DocumentBytes, if set, gives each call one document.
	DocumentBytes []Size    `toml:"document_bytes"`
	Timeouts      []Timeout `toml:"timeouts"`
	App           *App      `toml:"app"`
}

// Class is a share of the rate on a set of routes.
type Class struct {
	Name     string  `toml:"name"`
	From     string  `toml:"from"`
	To       string  `toml:"to"`
	Routes   int     `toml:"routes"`
	Pairs    int     `toml:"pairs"`
	Share    float64 `toml:"share"`
	Services int     `toml:"services"`
	Traffic
}

// Hot is a number of extra pairs, each with a rate of its own.
type Hot struct {
	Name     string     `toml:"name"`
	From     string     `toml:"from"`
	To       string     `toml:"to"`
	Pairs    int        `toml:"pairs"`
	Services int        `toml:"services"`
	RPSEach  float64    `toml:"rps_each"`
	WindowS  Range      `toml:"window_s"`
	Stalls   []HotStall `toml:"stalls"`
	Traffic
}

// HotStall holds the first call of a hot entry's first pair that is sent at or after AtS.
type HotStall struct {
	AtS  float64 `toml:"at_s"`
	ForS float64 `toml:"for_s"`
}

// Burst adds to one class's rate for a while.
type Burst struct {
	Class    string  `toml:"route"`
	AtS      float64 `toml:"at_s"`
	ForS     float64 `toml:"for_s"`
	ExtraRPS float64 `toml:"extra_rps"`
}

// Popularity weighs the pairs of a class by rank, from 1.
type Popularity struct {
	ZipfS      float64 `toml:"zipf_s"`
	ZipfQ      float64 `toml:"zipf_q"`
	ReshuffleS float64 `toml:"reshuffle_s"`
}

// Size is an entry of a mixture of lengths in bytes.
type Size struct {
	Share float64 `toml:"share"`
	Range Range   `toml:"range"`
}

// Timeout is an entry of a mixture of timeouts: in seconds, or in multiples of the slowest floor.
type Timeout struct {
	Share float64 `toml:"share"`
	S     Range   `toml:"s"`
	T     Range   `toml:"t"`
}

// App is the shares of calls that meet each behaviour of the app.
type App struct {
	Refuse        float64 `toml:"refuse"`
	Stalls        []Stall `toml:"stalls"`
	FollowOn      float64 `toml:"follow_on"`
	CallbackFails float64 `toml:"callback_fails"`
	Deferred      float64 `toml:"deferred"`
	StallLimitS   float64 `toml:"stall_limit_s"`
	ExecuteUS     int     `toml:"execute_us"`
	Worker        bool    `toml:"worker"`
	// Payments makes each payload a pacs.008, which a contract parses.
	Payments bool `toml:"payments"`
	// WaitMS is how long a worker waits in each Vote and each Commit, as for a database.
	WaitMS Range `toml:"wait_ms"`
	// Copies is how many processes serve each of a worker's services. It is 1 if unset.
	Copies int `toml:"copies"`
	// Wasm has every ledger run the app as a WebAssembly module. No class can set it for itself.
	Wasm bool `toml:"wasm"`
}

// Stall is a share of all calls, and how long each holds its pair.
type Stall struct {
	Share float64 `toml:"share"`
	ForS  Range   `toml:"for_s"`
}

// The keys that clients may use.
const (
	KeysClient = "client"
	KeysOwn    = "own"
)

// Clients is how the load names and resends its calls.
type Clients struct {
	Keys           string  `toml:"keys"`
	RetryAfterS    float64 `toml:"retry_after_s"`
	DuplicateShare float64 `toml:"duplicate_share"`
	// Hold has calls wait for others while their block is far off, as the Go client does. It is true if unset.
	Hold *bool `toml:"hold"`
}

// Window is an extra section of the report.
type Window struct {
	Name    string `toml:"name"`
	WindowS Range  `toml:"window_s"`
}

// Range is two numbers, the lower first.
type Range []float64

func (r Range) draw(random *rand.Rand) float64 {
	if r[0] == r[1] {
		return r[0] // Infinity minus infinity is not zero.
	}
	return r[0] + (r[1]-r[0])*random.Float64()
}

// Forever stands for an infinite time. Adding a run's length to it does not overflow.
const Forever = time.Duration(math.MaxInt64 / 2)

// Seconds converts a time in a scenario, which may be infinite.
func Seconds(s float64) time.Duration {
	if s >= Forever.Seconds() {
		return Forever
	}
	return time.Duration(math.Round(s * float64(time.Second)))
}

// Random returns the scenario's stream of draws for one purpose.
func (s *Scenario) Random(purpose string, number int) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return rand.New(rand.NewPCG(mix(uint64(s.Seed)), mix(hash.Sum64()+uint64(number))))
}

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
