package webhook

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

// A message is one request. Its ID depends only on its call and step, so it is the same from any copy at any time.
type message struct {
	pair, id string
	body     []byte
	made     time.Time
}

// data describes a call. Content is text if it is UTF-8, and otherwise base64.
type data struct {
	Call          string        `json:"call"`
	From          string        `json:"from"`
	To            string        `json:"to"`
	Lane          uint32        `json:"lane"`
	Index         uint64        `json:"index"`
	Key           string        `json:"key,omitempty"`
	Long          bool          `json:"long,omitempty"`
	Deadline      time.Time     `json:"deadline,omitzero"`
	Deal          *connect.Deal `json:"deal,omitempty"`
	Verdict       string        `json:"verdict,omitempty"`
	Reason        string        `json:"reason,omitempty"`
	WasPending    bool          `json:"was_pending,omitempty"`
	Payload       string        `json:"payload,omitempty"`
	PayloadBase64 []byte        `json:"payload_base64,omitempty"`
	Result        string        `json:"result,omitempty"`
	ResultBase64  []byte        `json:"result_base64,omitempty"`
}

func render(content []byte) (text string, other []byte) {
	if utf8.Valid(content) {
		return string(content), nil
	}
	return "", content
}

func (d data) message(kind, name string, pair *ferryv1.Pair, happened time.Time) message {
	d.From, d.To, d.Lane = pair.From, pair.To, pair.Lane
	digest := sha256.Sum256(fmt.Appendf(nil, "%s #%d", connect.Outgoing(pair), d.Index))
	d.Call = fmt.Sprintf("%x", digest[:16])
	step := kind
	if d.Verdict == "pending" {
		step = d.Verdict
	}
	// Only a time past the year 9999 could fail, and offerMessage bounds the one that a peer chooses.
	body, _ := json.Marshal(struct {
		Type      string    `json:"type"`
		Timestamp time.Time `json:"timestamp"`
		Data      data      `json:"data"`
	}{"call." + kind, happened.UTC(), d})
	return message{name, step + "_" + d.Call, body, time.Now()}
}

func offerMessage(pair *ferryv1.Pair, o *ferryv1.Offer) message {
	const lastMs = 253402300799_000
	d := data{Index: o.Index, Long: o.Long, Deadline: time.UnixMilli(min(max(o.DeadlineUnixMs, 0), lastMs)).UTC()}
	d.Deal = connect.DealOf(o.Deal)
	d.Payload, d.PayloadBase64 = render(o.Payload)
	return d.message("offer", connect.Incoming(pair), pair, time.Now())
}

func verdictMessage(v *ferryv1.Decision) message {
	d := data{Index: v.Index, Verdict: connect.Word(v.Verdict), Reason: connect.Word(v.Reason)}
	if d.WasPending = v.WasPending; v.DealId != "" {
		d.Deal = &connect.Deal{ID: v.DealId}
	}
	d.Payload, d.PayloadBase64 = render(v.Payload)
	d.Result, d.ResultBase64 = render(v.Result)
	return d.message("verdict", connect.Incoming(v.Pair), v.Pair, time.Now())
}

func outcomeMessage(o *ferryv1.Outcome, happened time.Time) message {
	d := data{Index: o.Index, Key: o.Key, Verdict: connect.Word(o.Verdict), Reason: connect.Word(o.Reason)}
	d.Deal = connect.DealOf(o.Deal)
	d.Result, d.ResultBase64 = render(o.Result)
	return d.message("outcome", connect.Outgoing(o.Pair), o.Pair, happened)
}

// parseVote takes nothing for a yes but a yes, since a server may answer 200 to requests that it does not know.
func parseVote(offer *ferryv1.Offer, answer []byte) (client.Vote, error) {
	var said struct {
		Vote         string  `json:"vote"`
		Result       *string `json:"result"`
		ResultBase64 []byte  `json:"result_base64"`
	}
	if err := json.Unmarshal(answer, &said); err != nil {
		return client.Vote{}, fmt.Errorf("the answer to an offer is no vote: %w", err)
	}
	vote := connect.VoteOn(offer, said.Vote, said.ResultBase64)
	if said.Result != nil {
		vote.Result = []byte(*said.Result)
	}
	if said.Vote != "accept" && !vote.Refuse && !vote.Defer {
		return vote, errors.New(`the answer to an offer needs a "vote" of accept, refuse or defer`)
	}
	return vote, nil
}
