package drive

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// prove exports the first outcome, the last, and the first of each other reason, and verifies each
// offline. The last is also verified with each of its parts altered.
func (l *ledger) prove(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "ferry-audit-proofs")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	verify := func(proof []byte) (bool, error) {
		path := filepath.Join(dir, "proof")
		if err := os.WriteFile(path, proof, 0o600); err != nil {
			return false, err
		}
		err := l.network.Ferry(ctx, "verify", path)
		if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
			return false, nil
		}
		return err == nil, err
	}

	events, seen := l.record.Final.Outcomes.Events, map[ferryv1.Reason]bool{}
	for i, event := range events {
		last := i == len(events)-1
		if seen[event.Reason] && !last {
			continue
		}
		seen[event.Reason] = true
		var text []byte
		if err := insist(ctx, func() error {
			g := l.pick()
			response, err := ask(ctx, g, g.Prove, &ferryv1.ProveRequest{Service: event.Pair.From, Key: event.Key})
			text = []byte(response.GetProof())
			return err
		}); err != nil {
			return err
		}
		var file struct{ Record []byte }
		var fields map[string]any
		if err := errors.Join(json.Unmarshal(text, &file), json.Unmarshal(text, &fields)); err != nil {
			return err
		}
		proof := history.Proof{Service: event.Pair.From, Key: event.Key, Stated: decodeRecord(l.Name, file.Record)}
		if proof.Verified, err = verify(text); err != nil {
			return err
		}
		if last {
			for name, forged := range forgeries(fields, l.peers()[0].Name) {
				verified, err := verify(forged)
				if err != nil {
					return err
				}
				if verified {
					proof.Forgeries = append(proof.Forgeries, name)
				}
			}
		}
		note(l.driver, &l.history.Proofs, proof)
	}
	return nil
}

// forgeries returns copies of a proof that each name another ledger or have one bit changed.
func forgeries(fields map[string]any, otherLedger string) map[string][]byte {
	forged := map[string][]byte{}
	forge := func(name, field string, value any) {
		altered := maps.Clone(fields)
		altered[field] = value
		forged[name], _ = json.Marshal(altered)
	}
	forge("ledger", "ledger", otherLedger)
	for _, field := range []string{"record", "path", "outcomes"} {
		text, _ := fields[field].(string)
		data, _ := base64.StdEncoding.DecodeString(text)
		for _, at := range []int{0, len(data) / 2, len(data) - 1} {
			altered := bytes.Clone(data)
			altered[at] ^= 1
			forge(fmt.Sprintf("byte %d of %s", at, field), field, altered)
		}
	}
	return forged
}

// decodeRecord reads the protocol's `outcome`. A short record gives fields that match no call.
func decodeRecord(source string, record []byte) (event history.Event) {
	rest := bytes.NewBuffer(record)
	number := func() uint64 { n, _ := binary.ReadUvarint(rest); return n }
	text := func() string { return string(rest.Next(int(min(number(), escrow.MaxPayload)))) }
	octet := func() byte { b, _ := rest.ReadByte(); return b }

	peer := text()
	event.Pair = escrow.Pair{From: source + "/" + text(), To: peer + "/" + text(), Lane: uint32(octet())}
	event.Index, event.Key = number(), text()
	rest.Next(32)
	event.SavedHeight, event.Reason, event.Waived, event.Result = number(), ferryv1.Reason(octet()), octet() == 1, rest.String()
	if event.Verdict = ferryv1.Verdict_VERDICT_ROLLED_BACK; event.Reason == ferryv1.Reason_REASON_UNSPECIFIED {
		event.Verdict = ferryv1.Verdict_VERDICT_EXECUTED
	}
	return event
}
