package comet

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/network/identity"
)

// seating is this node's place among the validators, and what it shows of them.
type seating struct {
	*shared
	// signer is nil unless the node has a key of the epoch.
	signer *bft.Signer
	epoch  *bft.Epoch
	// shown is what the host was last told. doubleSigners are keys of the present set.
	shown         *ledgerv1.Validators
	doubleSigners []string
	// warnedAt is when a key that cannot be read was last logged.
	warnedAt time.Time
}

// seat looks for new keys, and finds the one with which this node signs the next block.
func (s *seating) seat() {
	e := s.chain.epoch
	holds := func(a address) bool { return s.keys.keys[a] != nil }
	wasSpare := s.signer == nil && !slices.ContainsFunc(e.Turns, holds)
	if err := s.keys.refresh(); err != nil && !errors.Is(err, errUnproved) && time.Since(s.warnedAt) > time.Second {
		s.warnedAt = time.Now()
		s.cfg.Logger.Warn("cannot read every validator key", "error", err)
	}
	at := slices.IndexFunc(e.Turns, holds)
	if wasSpare && at >= 0 {
		s.takeOver()
	}
	if s.epoch != e || at >= 0 && s.signer == nil {
		if s.epoch != nil && !s.epoch.Root.Equal(e.Root) {
			s.doubleSigners = nil
		}
		s.epoch, s.signer = e, nil
		if at < 0 {
			s.seatKey.Store(nil)
		}
		s.cfg.Logger.Info("validator set", "from_height", s.chain.height()+1, "validators", len(e.Turns),
			"member", at >= 0)
		if at >= 0 {
			key := s.keys.keys[e.Turns[at]]
			s.signer = bft.NewSigner(s.disk.lastSigned, e, key)
			s.seatKey.Store(&key)
		} else if len(s.cfg.nodes()) <= len(e.Turns) {
			s.cfg.Logger.Warn("this node has no key of the validator set, so it follows but does not sign: put its " +
				"present key in " + s.keys.dir)
		}
	}
	var self address
	if s.signer != nil {
		self = s.signer.Address
	}
	s.core.Seat(s.chain.attested(), s.keys.addresses(), self, s.chain.firstFormat())
	s.followSeats()
}

// takeOver ends every link, since only a report on a new one is sure to be later than all that the key has signed.
func (s *seating) takeOver() {
	s.core.TakeOverSeat()
	for _, p := range *s.places.Load() {
		if p.link != nil {
			p.link.Drop()
			p.link = nil
		}
	}
}

// followSeats tells those that count validators off the driver's goroutine.
func (s *shared) followSeats() {
	seats := s.core.Seats()
	s.clock.setSeats(seats)
	s.lateness.setSeats(seats)
	toQuorum, _ := s.quorumTrip()
	s.host.SetQuorumTrip(toQuorum)
}

// show keeps the metrics and the host's report of the validators up to date.
func (s *seating) show() {
	if s.isMute() {
		s.metrics.mute.Set(1)
	} else {
		s.metrics.mute.Set(0)
	}
	total, signing, idle := s.core.Health()
	sameCounts := s.shown != nil && s.shown.Total == uint64(total) && s.shown.Signing == uint64(signing)
	if sameCounts && slices.Equal(s.shown.IdleNodes, idle) && slices.Equal(s.shown.DoubleSigners, s.doubleSigners) {
		return
	}
	s.shown = &ledgerv1.Validators{
		Total: uint64(total), Signing: uint64(signing), IdleNodes: idle, DoubleSigners: s.doubleSigners,
	}
	s.host.SetValidators(s.shown)
	s.metrics.validators.Set(float64(total))
	s.metrics.signers.Set(float64(signing))
}

// reportConflict logs two votes of one validator in one place. With the chain's ID they prove it to anyone.
func (s *seating) reportConflict(first, second decide.Vote) {
	e := s.chain.epoch
	key := identity.PublicKey(e.Key(first.Seat)).String()
	if !slices.Contains(s.doubleSigners, key) {
		s.doubleSigners = append(slices.Clone(s.doubleSigners), key)
	}
	s.metrics.doubleSigned.Inc()
	s.cfg.Logger.Error("a validator signed two conflicting votes: find the machines that hold its key, and "+
		"rotate it out",
		"validator", key, "height", first.Height, "chain", e.ChainID,
		"first", hex.EncodeToString(bft.EncodeVote(first)), "second", hex.EncodeToString(bft.EncodeVote(second)))
}
