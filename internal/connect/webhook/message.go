package webhook

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
)

// A message is one request. Its ID depends only on its call and step, so it is the same from any copy at any time.
type message struct {
	pair, id string
	body     []byte
	made     time.Time
	// height is the block of a verdict or outcome.
	height uint64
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

	Attachments       []connect.Attachment `json:"attachments,omitempty"`
	ResultAttachments []connect.Attachment `json:"result_attachments,omitempty"`
}

func render(content []byte) (text string, other []byte) {
	if utf8.Valid(content) {
		return string(content), nil
	}
	return "", content
}

func renderDeal(deal *ferryv1.Deal) *connect.Deal {
	shown := connect.DealOf(deal)
	if shown != nil {
		shown.Terms, shown.TermsBase64 = render(deal.Terms)
	}
	return shown
}

func encode(value any) []byte {
	// Only a time past the year 9999 could fail, and connect.Deadline bounds the one that a peer chooses.
	body, _ := json.Marshal(value)
	return unescaped(body)
}

// unescaped undoes the escapes that JSON does not need. encoding/json gives six bytes to each <, > and &.
func unescaped(body []byte) []byte {
	_ = (*jsontext.Value)(&body).Format() // It leaves what is not JSON as it is.
	return body
}

func (cfg *Config) message(d *data, kind, name string, pair *ferryv1.Pair, happened time.Time, height uint64) message {
	d.From, d.To, d.Lane = pair.From, pair.To, pair.Lane
	digest := sha256.Sum256(fmt.Appendf(nil, "%s%s #%d", cfg.Founding, connect.Outgoing(pair), d.Index))
	d.Call = fmt.Sprintf("%x", digest[:16])
	step := kind
	if d.Verdict == "pending" {
		step = d.Verdict
	}
	body := encode(struct {
		Type      string    `json:"type"`
		Timestamp time.Time `json:"timestamp"`
		Data      *data     `json:"data"`
	}{"call." + kind, happened.UTC(), d})
	return message{name, step + "_" + d.Call, body, time.Now(), height}
}

func (cfg *Config) offerMessage(pair *ferryv1.Pair, o *ferryv1.Offer) message {
	d := data{Index: o.Index, Long: o.Long, Deadline: connect.Deadline(o)}
	d.Deal, d.Attachments = renderDeal(o.Deal), connect.AttachmentsOf(o.Attachments)
	d.Payload, d.PayloadBase64 = render(o.Payload)
	return cfg.message(&d, "offer", connect.Incoming(pair), pair, time.Now(), 0)
}

func (cfg *Config) verdictMessage(v *ferryv1.Decision) message {
	d := data{Index: v.Index, Verdict: connect.Word(v.Verdict), Reason: connect.Word(v.Reason)}
	if d.WasPending = v.WasPending; v.DealId != "" {
		d.Deal = renderDeal(&ferryv1.Deal{Id: v.DealId, Terms: v.DealTerms})
	}
	d.Payload, d.PayloadBase64 = render(v.Payload)
	d.Result, d.ResultBase64 = render(v.Result)
	d.Attachments = connect.AttachmentsOf(v.Attachments)
	d.ResultAttachments = connect.AttachmentsOf(v.ResultAttachments)
	return cfg.message(&d, "verdict", connect.Incoming(v.Pair), v.Pair, time.Now(), v.Height)
}

func (cfg *Config) outcomeMessage(o *ferryv1.Outcome, block *ferryv1.OutcomesResponse) message {
	d := data{Index: o.Index, Key: o.Key, Verdict: connect.Word(o.Verdict), Reason: connect.Word(o.Reason)}
	d.Deal, d.ResultAttachments = renderDeal(o.Deal), connect.AttachmentsOf(o.ResultAttachments)
	d.Result, d.ResultBase64 = render(o.Result)
	return cfg.message(&d, "outcome", connect.Outgoing(o.Pair), o.Pair, time.UnixMilli(block.TimeUnixMs), block.Height)
}

// exactly refuses what encoding/json would mend: bytes that are not UTF-8, half a surrogate and a repeated field.
var exactly = jsonv2.JoinOptions(
	jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false), jsontext.AllowDuplicateNames(false))

// parseVote takes nothing for a yes but a yes, since a server may answer 200 to requests that it does not know. A
// result is final once its call is executed, so an answer that leaves it in doubt is no vote either.
func parseVote(offer *ferryv1.Offer, answer []byte) (client.Vote, error) {
	var said struct {
		Vote         string               `json:"vote"`
		Result       string               `json:"result"`
		ResultBase64 []byte               `json:"result_base64"`
		Attachments  []connect.Attachment `json:"result_attachments"`
	}
	answer = bytes.TrimPrefix(answer, []byte("\uFEFF"))
	err := jsonv2.Unmarshal(answer, &said, exactly)
	result := append(said.ResultBase64, said.Result...)
	var ids []string
	for _, a := range said.Attachments {
		ids = append(ids, a.ID)
	}
	switch {
	case err != nil:
	case said.Vote != "accept" && said.Vote != "refuse" && said.Vote != "defer":
		err = errors.New(`it needs a "vote" of accept, refuse or defer`)
	case said.Result != "" && len(said.ResultBase64) > 0:
		err = errors.New(`it has both a "result" and a "result_base64"`)
	case len(ids) > 0 && (said.Vote != "accept" || offer.Deal != nil):
		err = errors.New(`"result_attachments" go only with an accept, of a call that is no deal's leg`)
	case len(ids) > mostAttachments || slices.ContainsFunc(ids, func(id string) bool { return !isID(id) }):
		err = fmt.Errorf(`"result_attachments" has %d objects at most, each with a document's "id"`, mostAttachments)
	case len(result) == 0:
		err = checkSpelling(answer)
	}
	if err != nil {
		return client.Vote{}, fmt.Errorf("the answer to an offer is no vote: %w", err)
	}
	return connect.VoteOn(offer, said.Vote, result, ids...), nil
}

// mostAttachments is all that a gateway takes.
const mostAttachments = 16

var isID = regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString

// resultName matches the names of a result's fields in any style, such as resultBase64.
var resultName = regexp.MustCompile(`(?i)^result[-_. ]?(b(ase)?[-_. ]?64)?$`)

// checkSpelling fails if a vote that seems to have no result has one under such a name. Other fields are the service's.
func checkSpelling(answer []byte) error {
	var fields map[string]json.RawMessage
	err := json.Unmarshal(answer, &fields)
	for name, value := range fields {
		if resultName.MatchString(name) && string(value) != "null" && string(value) != `""` {
			return fmt.Errorf(`its %q must be spelt "result" or "result_base64"`, name)
		}
	}
	return err
}
