package scenario

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// Behaviour is a set of things that the app or the client does with a call.
type Behaviour uint8

// The behaviours, drawn independently.
const (
	Refuse Behaviour = 1 << iota
	FollowOn
	CallbackFails
	SendTwice
	Defer
	Pay
)

// StallForever is the StallMS of a call that is never ready.
const StallForever = math.MaxUint32

// Call is one scheduled call. It holds no pointer, so millions cost the collector nothing.
type Call struct {
	// At counts from the start of the load.
	At time.Duration
	// Pair indexes Plan.Pairs.
	Pair                      uint32
	RequestBytes, ResultBytes uint32
	DocumentBytes             uint32
	TimeoutMS, StallMS        uint32
	ExecuteUS                 uint32
	Behaviour                 Behaviour
}

// stream is the part of one flow that starts on one ledger.
type stream struct {
	flow  *Flow
	pairs []uint32
	// cumulative holds running sums of the pairs' shares of the flow. Hot pairs have none: they weigh alike.
	cumulative []float64
	// atStart and atEnd are its calls a second at the two ends of the present span.
	atStart, atEnd float64
	// stalls are those of a hot entry that no call has taken yet, in order.
	stalls []HotStall
}

// Calls draws every call that a ledger's clients send, in time order. A Poisson process splits
// into independent ones, so the ledgers' calls together are the scenario's.
func (p *Plan) Calls(ledger int) []Call {
	random := p.Random("calls", ledger)
	streams := p.streams(ledger)
	calls := []Call{}
	edges := p.edges()
	epoch := -1
	for i, start := range edges[:len(edges)-1] {
		end := edges[i+1]
		if now := p.epoch((start + end) / 2); now != epoch {
			epoch = now
			for class := range p.Classes {
				p.weigh(&streams[class], class, epoch)
			}
		}
		ceiling := p.setRates(streams, start, end)
		if ceiling == 0 {
			continue
		}
		calls = slices.Grow(calls, int(ceiling*(end-start)*1.01))
		// Thinning: draw at the span's highest rate, and keep each draw in proportion to the rate then.
		for at := start + random.ExpFloat64()/ceiling; at < end; at += random.ExpFloat64() / ceiling {
			choice, along := random.Float64()*ceiling, (at-start)/(end-start)
			for s := range streams {
				stream := &streams[s]
				if choice -= stream.atStart + (stream.atEnd-stream.atStart)*along; choice < 0 {
					calls = append(calls, p.draw(random, stream, at))
					break
				}
			}
		}
	}
	return calls
}

// streams returns the ledger's streams: one for each class, then one for each hot entry.
func (p *Plan) streams(ledger int) []stream {
	var streams []stream
	for _, flow := range slices.Concat(p.ClassFlows, p.HotFlows) {
		s := stream{flow: &flow}
		for pair := flow.First; pair < flow.First+flow.Count; pair++ {
			if int(p.Pairs[pair].From) == ledger {
				s.pairs = append(s.pairs, uint32(pair))
			}
		}
		if hot := len(streams) - len(p.Classes); hot >= 0 {
			s.stalls = slices.Clone(p.Hot[hot].Stalls)
			slices.SortFunc(s.stalls, func(a, b HotStall) int { return cmp.Compare(a.AtS, b.AtS) })
		}
		streams = append(streams, s)
	}
	return streams
}

// edges cuts the load into spans within which every rate is a straight line and no rank changes.
func (s *Scenario) edges() []float64 {
	edges := []float64{0, s.LoadS}
	for _, point := range s.Rate {
		edges = append(edges, point[0])
	}
	for _, burst := range s.Bursts {
		edges = append(edges, burst.AtS, burst.AtS+burst.ForS)
	}
	for _, hot := range s.Hot {
		edges = append(edges, hot.WindowS...)
	}
	if every := s.Popularity.ReshuffleS; every > 0 {
		for n := 1.0; n*every < s.LoadS; n++ {
			edges = append(edges, n*every)
		}
	}
	edges = slices.DeleteFunc(edges, func(edge float64) bool { return edge > s.LoadS })
	slices.Sort(edges)
	return slices.Compact(edges)
}

func (s *Scenario) epoch(at float64) int {
	if s.Popularity.ReshuffleS == 0 {
		return 0
	}
	return int(at / s.Popularity.ReshuffleS)
}

// rateAt extends to `at` the line that is in force at `within`, so that two points with one time make a step.
func (s *Scenario) rateAt(at, within float64) float64 {
	if len(s.Rate) == 0 {
		return 0
	}
	next := slices.IndexFunc(s.Rate, func(point []float64) bool { return point[0] > within })
	switch next {
	case 0:
		return s.Rate[0][1]
	case -1:
		return s.Rate[len(s.Rate)-1][1]
	}
	a, b := s.Rate[next-1], s.Rate[next]
	return a[1] + (b[1]-a[1])*(at-a[0])/(b[0]-a[0])
}

// classRate is a class's calls a second, with its bursts. See rateAt for the arguments.
func (s *Scenario) classRate(class Class, at, within float64) float64 {
	rate := class.Share * s.rateAt(at, within)
	for _, burst := range s.Bursts {
		if burst.Class == class.Name && within >= burst.AtS && within < burst.AtS+burst.ForS {
			rate += burst.ExtraRPS
		}
	}
	return rate
}

func (h Hot) rateEach(at float64) float64 {
	if at < h.WindowS[0] || at >= h.WindowS[1] {
		return 0
	}
	return h.RPSEach
}

// ExpectedCalls is the mean number of calls in the whole load.
func (s *Scenario) ExpectedCalls() float64 {
	total := 0.0
	edges := s.edges()
	for i, start := range edges[:len(edges)-1] {
		middle, length := (start+edges[i+1])/2, edges[i+1]-start
		for _, class := range s.Classes {
			total += length * s.classRate(class, middle, middle)
		}
		for _, hot := range s.Hot {
			total += length * float64(hot.Pairs) * hot.rateEach(middle)
		}
	}
	return total
}

// setRates sets each stream's rates for a span and returns the highest total within it.
func (p *Plan) setRates(streams []stream, start, end float64) float64 {
	middle := (start + end) / 2
	var atStart, atEnd float64
	for i := range streams {
		s := &streams[i]
		switch {
		case len(s.pairs) == 0:
		case i < len(p.Classes):
			share := s.cumulative[len(s.cumulative)-1]
			s.atStart, s.atEnd = share*p.classRate(p.Classes[i], start, middle),
				share*p.classRate(p.Classes[i], end, middle)
		default:
			s.atStart = float64(len(s.pairs)) * p.Hot[i-len(p.Classes)].rateEach(middle)
			s.atEnd = s.atStart
		}
		atStart, atEnd = atStart+s.atStart, atEnd+s.atEnd
	}
	return max(atStart, atEnd)
}

// weigh sets the shares of a stream's pairs for an epoch.
func (p *Plan) weigh(s *stream, class, epoch int) {
	total := 0.0
	for _, weight := range p.weights[:s.flow.Count] {
		total += weight
	}
	key := p.Random("ranks", epoch*len(p.Classes)+class).Uint64()
	s.cumulative = s.cumulative[:0]
	sum := 0.0
	for _, pair := range s.pairs {
		rank := uint64(int(pair) - s.flow.First)
		if epoch > 0 {
			rank = permute(rank, uint64(s.flow.Count), key)
		}
		sum += p.weights[rank] / total
		s.cumulative = append(s.cumulative, sum)
	}
}

// permute is a keyed bijection on [0, size): a Feistel network, repeated until it lands in range.
// Unlike a shuffled table it lets each ledger rank its own pairs without ranking all the others.
func permute(x, size, key uint64) uint64 {
	half := (bits.Len64(size) + 1) / 2
	mask := uint64(1)<<half - 1
	for {
		left, right := x>>half, x&mask
		for round := range uint64(4) {
			left, right = right, left^mix(key+round<<32+right)&mask
		}
		if x = left<<half | right; x < size {
			return x
		}
	}
}

func (p *Plan) draw(random *rand.Rand, s *stream, at float64) Call {
	traffic := &s.flow.Traffic
	call := Call{
		At: Seconds(at), RequestBytes: drawSize(random, traffic.RequestBytes),
		ResultBytes: drawSize(random, traffic.ResultBytes),
	}
	if traffic.DocumentBytes != nil {
		call.DocumentBytes = max(1, drawSize(random, traffic.DocumentBytes))
	}
	if hot := s.cumulative == nil; hot {
		call.Pair = s.pairs[random.IntN(len(s.pairs))]
		if len(s.stalls) > 0 && at >= s.stalls[0].AtS && int(call.Pair) == s.flow.First {
			call.StallMS, s.stalls = milliseconds(s.stalls[0].ForS), s.stalls[1:]
		}
	} else {
		i, _ := slices.BinarySearch(s.cumulative, random.Float64()*s.cumulative[len(s.cumulative)-1])
		call.Pair = s.pairs[i]
		call.StallMS = drawStall(random, traffic.App.Stalls)
	}
	call.ExecuteUS = uint32(traffic.App.ExecuteUS)
	if traffic.App.Payments {
		call.Behaviour = Pay
	}
	call.TimeoutMS = p.drawTimeout(random, traffic.Timeouts, p.Pairs[call.Pair])
	for bit, share := range [...]float64{
		traffic.App.Refuse, traffic.App.FollowOn, traffic.App.CallbackFails, p.Clients.DuplicateShare,
		traffic.App.Deferred,
	} {
		if share > 0 && random.Float64() < share {
			call.Behaviour |= 1 << bit
		}
	}
	return call
}

// drawSize and drawTimeout give the last entry whatever rounding leaves over.
func drawSize(random *rand.Rand, mixture []Size) uint32 {
	choice, i := random.Float64(), 0
	for ; i < len(mixture)-1 && choice >= mixture[i].Share; i++ {
		choice -= mixture[i].Share
	}
	low, high := uint32(mixture[i].Range[0]), uint32(mixture[i].Range[1])
	return low + random.Uint32N(high-low+1)
}

func (p *Plan) drawTimeout(random *rand.Rand, mixture []Timeout, pair Pair) uint32 {
	choice, i := random.Float64(), 0
	for ; i < len(mixture)-1 && choice >= mixture[i].Share; i++ {
		choice -= mixture[i].Share
	}
	if mixture[i].S != nil {
		return milliseconds(mixture[i].S.draw(random))
	}
	floor := SlowestFloor(p.Ledgers[pair.From], p.Ledgers[pair.To])
	return milliseconds(min(mixture[i].T.draw(random)*floor.Seconds(), longestTimeoutS))
}

func drawStall(random *rand.Rand, stalls []Stall) uint32 {
	if len(stalls) == 0 {
		return 0
	}
	choice := random.Float64()
	for _, stall := range stalls {
		if choice -= stall.Share; choice < 0 {
			return milliseconds(stall.ForS.draw(random))
		}
	}
	return 0
}

// milliseconds never returns 0, which would mean no stall or the default timeout.
func milliseconds(seconds float64) uint32 {
	return uint32(min(max(math.Round(seconds*1000), 1), StallForever))
}
