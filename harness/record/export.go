package record

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
)

// line is the start of each exported object.
type line struct {
	Type   string `json:"type"`
	Ledger string `json:"ledger,omitempty"`
	Height uint32 `json:"height,omitempty"`
	*linePair
	Index uint32 `json:"index,omitempty"`
	// ID is text, because many JSON readers round integers of 64 bits.
	ID string `json:"id,omitempty"`
}

type linePair struct {
	From string `json:"from"`
	To   string `json:"to"`
	Lane uint8  `json:"lane"`
}

type lineVerdict struct {
	Verdict   string `json:"verdict"`
	Reason    string `json:"reason,omitempty"`
	ResultSum uint32 `json:"result_sum,omitempty"`
}

func verdictOf(reason contract.Reason, resultSum uint32) *lineVerdict {
	if reason == contract.Executed {
		return &lineVerdict{Verdict: "executed", ResultSum: resultSum}
	}
	return &lineVerdict{Verdict: "rolled_back", Reason: reason.String(), ResultSum: resultSum}
}

type callLine struct {
	line
	KeyEnd        string `json:"key_end"`
	ScheduledUs   int64  `json:"scheduled_unix_us"`
	TimeoutMs     uint32 `json:"timeout_ms"`
	PayloadBytes  int    `json:"payload_bytes"`
	PayloadSum    uint32 `json:"payload_sum"`
	ResultBytes   uint32 `json:"result_bytes"`
	StallMs       uint32 `json:"stall_ms,omitempty"`
	Refuse        bool   `json:"refuse,omitempty"`
	FollowOn      bool   `json:"follow_on,omitempty"`
	CallbackFails bool   `json:"callback_fails,omitempty"`
	Panic         bool   `json:"panic,omitempty"`
	Attempts      uint16 `json:"attempts"`
	Refusals      uint16 `json:"refusals"`
	Answer        string `json:"answer"`
	Backpressure  bool   `json:"backpressure,omitempty"`
	Cancelled     bool   `json:"cancelled,omitempty"`
	Contradicted  bool   `json:"contradicted,omitempty"`
	HeardUs       int64  `json:"heard_unix_us,omitempty"`
	*lineVerdict
}

type blockLine struct {
	line
	TimeMs     int64  `json:"time_unix_ms"`
	CutUs      int64  `json:"cut_unix_us"`
	Steps      uint64 `json:"steps"`
	Bytes      uint64 `json:"bytes"`
	ProofBytes uint64 `json:"proof_bytes"`
}

type runLine struct {
	line
	Amount     uint64  `json:"amount"`
	PayloadSum *uint32 `json:"payload_sum,omitempty"`
	DeadlineMs int64   `json:"deadline_unix_ms,omitempty"`
	*lineVerdict
}

type verdictLine struct {
	line
	*lineVerdict
	Waived bool `json:"waived,omitempty"`
}

type endLine struct {
	line
	Outbound      *uint64 `json:"outbound,omitempty"`
	Callback      *uint64 `json:"callback,omitempty"`
	Inbound       *uint64 `json:"inbound,omitempty"`
	Rollback      uint64  `json:"rollback"`
	AccountHeight uint32  `json:"account_height"`
	Locked        uint64  `json:"locked"`
	Paid          uint64  `json:"paid"`
	Refunded      uint64  `json:"refunded"`
	Digest        string  `json:"digest"`
}

// Export prints the record as JSON Lines. Each has a type, and the fields of one of the structs above.
func (r *Record) Export(out io.Writer) error {
	buffered := bufio.NewWriterSize(out, 1<<16)
	e := exporter{Record: r, encoder: json.NewEncoder(buffered), names: make([]*linePair, len(r.Pairs))}
	for _, client := range r.Clients {
		for id, call := range client.All() {
			if e.call(id, call); e.err != nil {
				return e.err
			}
		}
	}
	for _, ledger := range r.Ledgers {
		if e.ledger(ledger); e.err != nil {
			return e.err
		}
	}
	return buffered.Flush()
}

type exporter struct {
	*Record
	encoder *json.Encoder
	names   []*linePair
	payload []byte
	err     error
}

func (e *exporter) print(value any) {
	if e.err == nil {
		e.err = e.encoder.Encode(value)
	}
}

func (e *exporter) pair(number uint32) *linePair {
	if number == NoPair {
		return nil
	}
	if e.names[number] == nil {
		pair := e.Pair(number)
		e.names[number] = &linePair{From: pair.From.String(), To: pair.To.String(), Lane: pair.Lane}
	}
	return e.names[number]
}

func hex[T ~uint64](value T) string { return fmt.Sprintf("%016x", uint64(value)) }

func (e *exporter) call(id app.ID, call *Call) {
	e.payload = app.AppendPayload(e.payload[:0], id, call.Spec)
	asks := func(behaviour app.Behaviour) bool { return call.Spec.Behaviour&behaviour != 0 }
	out := callLine{
		line:   line{Type: "call", linePair: e.pair(call.Pair), Index: call.Index, ID: hex(id)},
		KeyEnd: app.Key(id, call.Spec), ScheduledUs: call.ScheduledUs, TimeoutMs: call.TimeoutMs,
		PayloadBytes: len(e.payload), PayloadSum: app.Sum(e.payload), ResultBytes: call.Spec.ResultBytes,
		StallMs: call.Spec.StallMs,
		Refuse:  asks(app.Refuse), FollowOn: asks(app.FollowOn), CallbackFails: asks(app.CallbackFails),
		Panic:    asks(app.Panic),
		Attempts: call.Attempts, Refusals: call.Refusals, Answer: "unknown", HeardUs: call.HeardUs,
		Backpressure: call.Marks&Backpressure != 0, Cancelled: call.Marks&Cancelled != 0,
		Contradicted: call.Marks&(TwoIndices|TwoOutcomes|Denied) != 0,
	}
	switch {
	case call.Refused():
		out.Answer = "refused"
	case call.Index != 0:
		out.Answer = "saved"
	}
	if call.HeardUs != 0 {
		out.lineVerdict = verdictOf(call.Reason, call.ResultSum)
	}
	e.print(out)
}

func (e *exporter) ledger(ledger *Ledger) {
	start := func(kind string, height, pair, index uint32) line {
		return line{Type: kind, Ledger: ledger.Name, Height: height, linePair: e.pair(pair), Index: index}
	}
	for i, block := range ledger.Blocks {
		e.print(blockLine{
			start("block", uint32(i+1), NoPair, 0), block.TimeMs, block.CutUs, block.Steps, block.Bytes,
			block.ProofBytes,
		})
	}
	for _, run := range ledger.Runs {
		out := runLine{line: start(run.Kind.String(), run.Height, run.Pair, run.Index), Amount: run.ID.Amount()}
		out.ID = hex(run.ID)
		switch run.Kind {
		case app.Sent:
			out.PayloadSum, out.DeadlineMs = &run.Sum, ledger.Blocks[run.Height-1].TimeMs+int64(run.Detail)
		case app.Executed:
			out.PayloadSum, out.lineVerdict = &run.Sum, verdictOf(contract.Executed, run.Detail)
		default:
			out.lineVerdict = verdictOf(contract.Reason(run.Detail), run.Sum)
		}
		e.print(out)
	}
	for _, verdict := range ledger.Verdicts {
		e.print(verdictLine{
			line:        start("verdict", verdict.Height, verdict.Pair, verdict.Index),
			lineVerdict: verdictOf(verdict.Reason, verdict.ResultSum),
		})
	}
	for _, outcome := range ledger.Outcomes {
		e.print(verdictLine{
			start("outcome", outcome.Height, outcome.Pair, outcome.Index), verdictOf(outcome.Reason, outcome.ResultSum),
			outcome.Waived,
		})
	}
	for _, end := range ledger.Ends {
		out := endLine{
			line: start("destination", end.CountersHeight, end.Pair, 0), Inbound: &end.Inbound, Rollback: end.Rollback,
			AccountHeight: end.AccountHeight, Locked: end.Account.Locked, Paid: end.Account.Paid,
			Refunded: end.Account.Refunded,
			Digest:   hex(end.Account.Digest),
		}
		if end.Source {
			out.Type, out.Outbound, out.Callback, out.Inbound = "source", &end.Outbound, &end.Callback, nil
		}
		e.print(out)
	}
}
