package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strconv"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"tidewater.example/ferry/harness/liar"
	"tidewater.example/ferry/internal/wire/codec"
)

// lies is how a validator treats the others. Any liar also lies to its callers, and goes on after the storm.
type lies string

const (
	honest lies = ""
	// twoFaced proposes and votes two ways, and boasts of its height and its clock.
	twoFaced lies = "two-faced"
	// forging sends, in place of many of its messages, proposals, votes and decisions in the others' names.
	forging lies = "forging"
	// muddling leaves out half of its messages, and changes any field of what it reports about itself.
	muddling lies = "muddling"
	// crowding proposes twins of its blocks, and floods the others with votes. No seed draws it unless told to.
	crowding lies = "crowding"
)

func (v *validator) becomeLiar(how lies) {
	if how == honest {
		return
	}
	w := v.world
	v.lies, v.liar = how, liar.New(liar.Config{
		Seed: mathrand.Uint64(), Interval: w.shape.interval, Turn: 4 * w.shape.interval,
		Ways: oneOf(nil, []liar.Way{liar.Forge}), ValidatorKeys: w.layout.SigningKeys(w.file.Ledger("bank"), v.index),
	})
	w.ballots.Excuse(v.index)
}

func (v *validator) lie(peer int, message []byte) (told [][]byte) {
	switch v.lies {
	case forging:
		return [][]byte{v.forge(message)}
	case muddling:
		return [][]byte{v.muddle(message)}
	case crowding:
		if told = v.liar.Crowd(peer, message); len(told) > 1 {
			v.world.count("a flood of votes")
		}
	default:
		told = [][]byte{v.liar.Tamper(peer, message)}
	}
	last := told[len(told)-1]
	if !bytes.Equal(last, message) {
		v.world.count("a two-faced message")
	}
	for _, s := range readSigned(last) {
		v.witness(last[0], s)
	}
	return told
}

func (v *validator) muddle(message []byte) []byte {
	if len(message) == 0 || message[0] != reportMessage {
		return oneOf(message, nil)
	}
	r := codec.NewReader(message)
	head := codec.AppendUints([]byte{r.Byte()}, r.Uint())
	var report map[string]json.RawMessage
	must(json.Unmarshal(r.Rest(), &report))
	for field, value := range report {
		number, notNumber := strconv.ParseInt(string(value), 10, 64)
		_, notFlag := strconv.ParseBool(string(value))
		switch {
		case chance(0.7):
		case notNumber == nil:
			// A step's number has two bits of kind, and 22 of round, below its height.
			by := oneOf[int64](1, 2, 4, 8, 12, 400, 1<<24, 1<<40, number)
			report[field] = fmt.Append(nil, max(0, number+oneOf(by, -by)))
		case notFlag == nil:
			report[field] = fmt.Append(nil, chance(0.5))
		}
	}
	v.world.count("a false report")
	encoded, err := json.Marshal(report)
	must(err)
	return append(head, encoded...)
}

// forge gives a vote to another validator, or takes the last proposal that anyone made to a later round or a decision.
func (v *validator) forge(message []byte) []byte {
	w := v.world
	if len(readSigned(message)) == 0 || chance(0.3) {
		return message
	}
	signature := make([]byte, ed25519.SignatureSize)
	_, _ = rand.Read(signature)
	w.forged[string(signature)] = true
	w.count("a forgery")
	if message[0] == voteMessage && chance(0.5) {
		return w.forgeVote(message, signature)
	}
	if chance(0.3) {
		return w.forgeDecision(w.lastProposal, signature)
	}
	return forgeProposal(w.lastProposal, signature)
}

// forgeDecision claims that every validator has precommitted a proposal.
func (w *world) forgeDecision(message, signature []byte) []byte {
	r := codec.NewReader(message[1:])
	head := codec.AppendUints([]byte{decisionMessage}, r.Uint())
	var proposal cmtproto.Proposal
	must(proposal.Unmarshal(r.Bytes()))
	commit := cmtproto.Commit{Height: proposal.Height, Round: proposal.Round, BlockID: proposal.BlockID}
	for _, address := range w.addresses() {
		commit.Signatures = append(commit.Signatures, cmtproto.CommitSig{
			BlockIdFlag: cmtproto.BlockIDFlagCommit, ValidatorAddress: address, Signature: signature,
		})
	}
	encoded, err := commit.Marshal()
	must(err)
	return append(codec.AppendBytes(head, encoded), r.Rest()...)
}

// addresses are in the order by which votes number the validators.
func (w *world) addresses() (addresses [][]byte) {
	for _, v := range w.validators {
		addresses = append(addresses, addressOf(v.key()))
	}
	slices.SortFunc(addresses, bytes.Compare)
	return addresses
}

func forgeProposal(message, signature []byte) []byte {
	r := codec.NewReader(message)
	head := codec.AppendUints([]byte{r.Byte()}, r.Uint())
	var proposal cmtproto.Proposal
	must(proposal.Unmarshal(r.Bytes()))
	proposal.Round, proposal.Signature = proposal.Round+oneOf[int32](0, 1, 1, 2), signature
	encoded, err := proposal.Marshal()
	must(err)
	return append(codec.AppendBytes(head, encoded), r.Rest()...)
}

func (w *world) forgeVote(message, signature []byte) []byte {
	r := codec.NewReader(message)
	head := codec.AppendUints([]byte{r.Byte()}, r.Uint())
	var vote cmtproto.Vote
	must(vote.Unmarshal(r.Rest()))
	as := mathrand.N(len(w.validators))
	vote.ValidatorIndex, vote.ValidatorAddress, vote.Signature = int32(as), w.addresses()[as], signature
	vote.BlockID = oneOf(vote.BlockID, cmtproto.BlockID{})
	encoded, err := vote.Marshal()
	must(err)
	return append(head, encoded...)
}
