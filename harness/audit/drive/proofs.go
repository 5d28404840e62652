package drive

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/history"
	"tidewater.example/ferry/harness/audit/wire"
)

// prove exports the first outcome, the last, and the first of each other reason, and verifies each
// offline. The last is also verified with each of its parts altered.
func (l *ledger) prove(ctx context.Context) error {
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
		var file struct {
			Record    []byte
			Rotations [][]byte
		}
		var fields map[string]any
		if err := errors.Join(json.Unmarshal(text, &file), json.Unmarshal(text, &fields)); err != nil {
			return err
		}
		proof := history.Proof{Service: event.Pair.From, Key: event.Key, Stated: wire.Outcome(l.Name, file.Record),
			Rotations: len(file.Rotations)}
		byDefault, defaultErr := l.verify(ctx, text)
		alone, aloneErr := l.verify(ctx, text, offline...)
		err := errors.Join(defaultErr, aloneErr)
		if err != nil {
			return err
		}
		proof.Verified = byDefault && alone
		if last {
			if proof.Forgeries, err = l.forge(ctx, fields, "record", "path", "outcomes"); err != nil {
				return err
			}
		}
		note(l.driver, &l.history.Proofs, proof)
	}
	return nil
}

// offline has `ferry verify` go by signatures alone, also those of validators whom the audit has since rotated out.
var offline = []string{"--signatures-only", "--trust-retired"}

// verify reports whether `ferry verify` accepts a file.
func (l *ledger) verify(ctx context.Context, text []byte, flags ...string) (bool, error) {
	file, err := os.CreateTemp("", "ferry-audit-proof")
	if err != nil {
		return false, err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(text)
	if err := errors.Join(err, file.Close()); err != nil {
		return false, err
	}
	err = l.network.Ferry(ctx, append([]string{"verify", file.Name()}, flags...)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return false, nil
	}
	return err == nil, err
}

// forge verifies copies of a file that each name another ledger or have one bit of a field changed,
// and returns those that pass.
func (l *ledger) forge(ctx context.Context, file map[string]any, fields ...string) (passed []string, err error) {
	try := func(name, field string, value any) {
		altered := maps.Clone(file)
		altered[field] = value
		text, _ := json.Marshal(altered)
		verified, failure := l.verify(ctx, text, offline...)
		if err = errors.Join(err, failure); verified {
			passed = append(passed, name)
		}
	}
	try("ledger", "ledger", l.peers()[0].Name)
	for _, field := range fields {
		text, _ := file[field].(string)
		data, _ := base64.StdEncoding.DecodeString(text)
		if len(data) == 0 {
			return nil, fmt.Errorf("the file has no %s", field)
		}
		for _, at := range []int{0, len(data) / 2, len(data) - 1} {
			altered := bytes.Clone(data)
			altered[at] ^= 1
			try(fmt.Sprintf("byte %d of %s", at, field), field, altered)
		}
	}
	return passed, err
}
