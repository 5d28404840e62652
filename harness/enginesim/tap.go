package main

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"tidewater.example/ferry/harness/enginesim/judge"
	"tidewater.example/ferry/internal/wire/codec"
)

// A message between validators is a kind, a height and a body.
const (
	consensusLane = 0

	reportMessage    = 1
	draftMessage     = 2
	proposalMessage  = 3
	voteMessage      = 4
	decisionMessage  = 5
	signatureMessage = 6
	collectMessage   = 9
)

// signed is a validator's signature in a message. Only a vote has an address.
type signed struct {
	judge.Vote
	address, signature []byte
}

var moments = map[judge.Kind]moment{
	judge.Proposal: proposing, judge.Prevote: prevoting, judge.Precommit: precommitting, judge.Signature: signing,
}

// tap has each message just before the node writes it to a peer. It may hold up the link, as a lost packet would.
func (v *validator) tap(peer int, message []byte) [][]byte {
	w := v.world
	signatures := readSigned(message)
	if len(signatures) > 0 && w.stormy && chance(w.shape.stalls) {
		time.Sleep(spread(5*time.Millisecond, 2*time.Second))
	}
	for _, s := range signatures {
		if s.Kind == judge.Proposal {
			w.lastProposal, v.drafts = message, 0
		}
		v.witness(message[0], s)
	}
	if peer == 0 && len(message) > 0 && message[0] == draftMessage {
		if v.drafts++; v.drafts == 2 {
			w.count("a block in parts")
		}
	}
	if len(message) > 0 {
		v.watchCollector(message[0])
	}
	if v.lies != honest && w.lying {
		return v.lie(peer, message)
	}
	return [][]byte{message}
}

// watchCollector follows a proposer that collects the others' votes, until it has passed on their signatures.
func (v *validator) watchCollector(kind byte) {
	switch w := v.world; {
	case kind == collectMessage && !v.collects:
		v.collects = true
		w.count("a collector")
		if v.lies != honest && w.lying {
			w.count("a lying collector")
		}
	case kind == signatureMessage:
		v.collects = false
	case kind == voteMessage && v.collects:
		v.reach(collecting)
	}
}

// witness passes a signature on to the judge. One with no address is by the first node that sends it.
func (v *validator) witness(message byte, s signed) {
	w, signature := v.world, string(s.signature)
	if w.forged[signature] {
		// A node passes on votes for later heights before it can check them.
		if message != voteMessage && v.lies == honest {
			w.check(fmt.Errorf("%s vouches for a forged %s in %d/%d", v.name, s.Kind, s.Height, s.Round))
		}
		return
	}
	var known bool
	if s.Validator, known = w.authors[signature]; !known {
		s.Validator = v.index
		if s.address != nil {
			s.Validator = w.validatorAt(s.address)
		}
		w.authors[signature] = s.Validator
		w.say("%v", s.Vote)
		w.validators[s.Validator].reach(moments[s.Kind])
		if s.Round > 0 && s.Kind == judge.Precommit && s.Block != "" {
			w.count("a lock in a later round")
		}
	}
	w.check(w.ballots.See(s.Vote))
}

// hearAccusation takes a node's log line that a key has signed twice. It must be a liar's.
func (w *world) hearAccusation(line string) {
	for _, v := range w.validators {
		for _, key := range v.keys {
			if v.lies == honest && strings.Contains(line, key.String()) {
				w.check(fmt.Errorf("%s is accused of having signed twice", v.name))
			}
		}
	}
}

func readSigned(message []byte) (all []signed) {
	r := codec.NewReader(message)
	kind, height := r.Byte(), r.Int()
	add := func(kind judge.Kind, round int32, block, address, signature []byte) {
		place := judge.Place{Height: height, Round: int64(round), Kind: kind}
		all = append(all, signed{judge.Vote{Place: place, Block: hex.EncodeToString(block)}, address, signature})
	}
	switch kind {
	case proposalMessage:
		var proposal cmtproto.Proposal
		must(proposal.Unmarshal(r.Bytes()))
		add(judge.Proposal, proposal.Round, proposal.BlockID.Hash, nil, proposal.Signature)
	case voteMessage:
		var vote cmtproto.Vote
		must(vote.Unmarshal(r.Rest()))
		add(voteKinds[vote.Type], vote.Round, vote.BlockID.Hash, vote.ValidatorAddress, vote.Signature)
	case decisionMessage:
		var commit cmtproto.Commit
		must(commit.Unmarshal(r.Bytes()))
		for _, vote := range commit.Signatures {
			if vote.BlockIdFlag == cmtproto.BlockIDFlagCommit {
				add(judge.Precommit, commit.Round, commit.BlockID.Hash, vote.ValidatorAddress, vote.Signature)
			}
		}
	case signatureMessage:
		_, _ = r.Uint(), r.Uint() // the signer's position, and the block's time
		add(judge.Signature, 0, r.Take(sha256.Size), nil, r.Rest())
	}
	return all
}

var voteKinds = map[cmtproto.SignedMsgType]judge.Kind{
	cmtproto.PrevoteType: judge.Prevote, cmtproto.PrecommitType: judge.Precommit,
}
