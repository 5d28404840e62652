package simulation_test

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"tidewater.example/ferry/harness/overlay"
)

var allMutants = flag.Bool("mutants", false, "have TestMutants build every mutant, and not just the first three")

// A mutant is a bug, planted by replacing one piece of one file for one build.
type mutant struct {
	name, file, sound, broken string
	// symptom, if set, is a part of the failure that the bug must cause.
	symptom string
}

var mutants = []mutant{
	{"source times out by itself", "broker/settle.go",
		"handler, name, agreed :=",
		"if b.nowMs > record.deadlineMs { receipt.Reason = contract.Expired }; handler, name, agreed :=",
		"split outcome"},
	{"cursor check is skipped", "internal/wire/route/receiver.go",
		"if err := r.Place(&untrusted.Heading); err != nil {",
		"r.Cursor = untrusted.Start; if err := r.Place(&untrusted.Heading); err != nil {", "froze honest"},
	{"unfinalized block is attested", "harness/simulation/ledger.go",
		"l.chain = append(l.chain, b)", "l.chain = append(l.chain, b); l.publish(b)", "R11"},

	{
		"segments are not hashed to the seal", "internal/wire/route/delivery.go", "if cursor != d.Seal.Head {",
		"if false {", "",
	},
	{
		"delivery for another ledger is taken",
		"internal/wire/route/receiver.go", " || seal.Destination != r.Destination", "", "",
	},
	{
		"fork is not noticed", "internal/wire/route/receiver.go", "if theirs != r.Cursor {",
		"if theirs.Segment != r.Cursor.Segment {", "",
	},
	{"link of an ack is not checked", "broker/deliver.go", "if made != ack {", "if made.Segment != ack.Segment {", ""},
	{
		"index gap is taken", "broker/deliver.go", "case message.index != t.received+1:",
		"case message.index <= t.received:", "",
	},
	{"window is not enforced on a peer", "broker/deliver.go", `problem = "is beyond the window"`, "_ = problem", ""},
	{
		"ack is taken after the calls",
		"broker/deliver.go", "t.calls, t.bytes = t.calls-1, t.bytes-freed.bytes", "_ = t", "",
	},
	{"thaw pardons nothing", "broker/admin.go", "b.grantPardon(change.Thaw)", "_ = b", "a replay made"},
	{"rotation is not taken", "broker/deliver.go", "if !checked.Next.Root.Equal(receiver.Root) {", "if false {", ""},
	{"ack never travels alone", "broker/seal.go", "b.cut(r, new(openSegment), out)", "_ = out", ""},
	{"unsealed messages make no block due", "broker/state.go", " || len(a.sealing) > 0", "", ""},
	{
		"deadline is judged a block late", "broker/decide.go", "b.clockMs > call.DeadlineMs",
		"b.clockMs-100 > call.DeadlineMs", "",
	},
	{"stall limit is renewed for the same holder", "broker/tries.go", "t.holder = name", "", "no cause"},
	{"stall has no limit", "broker/decide.go", "b.waited(p) < service.StallLimit()", "true", ""},
	{"votes are never void", "broker/worker.go", "p.round++", "_ = p", "W3"},
	{"a shift need not know what ran", "broker/worker.go", "b.worker(p.name.To).outdate()", "_ = p", "W2"},
	{
		"an earlier shift's votes stand", "broker/remark.go", "m.round == s.round(p)",
		"(m.round == s.round(p) || p.round == 0)", "W2",
	},
	{
		"a call that will not run is offered", "broker/status.go", "v.offers(p, &call) {",
		"v.offers(p, &call) || true {", "W3",
	},
	{"failed handler drops its outcome", "broker/settle.go", "else if failed != nil {", "else if false {", ""},
	{"failed handler keeps its writes", "broker/handler.go", "\t\th.discard()", "\t\th.commit()", ""},
	{
		"failed handler keeps its slots", "broker/send.go",
		"window.calls, window.bytes = window.calls-1, window.bytes-uint64(len(s.message.Body))", "_ = window", "",
	},
	{"pending call is abandoned early", "broker/deferred.go", "b.clockMs+longestDelayMs", "b.clockMs+500", "deadline"},
	{
		"cancel of a pending call executes it", "broker/deferred.go", "return contract.Cancelled",
		"return contract.Executed", "",
	},
	{"ending is applied as executed", "broker/pending.go", "= message.reason, message.body", "= 0, message.body", ""},
	{"timer fires early", "broker/schedule.go", "max(dueMs, 1)+999", "max(dueMs, 1)", "its timer"},
	{"withdrawal bars nothing", "broker/send.go", "b.store.Set(b.keys.whole(id.bytes[:]), bar)", "_ = bar", ""},
	{"conflict passes for a resend", "broker/send.go", "known.digest != shortDigest(op.Digest[:])", "false", ""},
	{"after key is ignored", "broker/send.go", `if op.After != "" {`, "if false {", ""},
	{"batch can run twice", "broker/block.go", "batch.Sequence != next {", "batch.Sequence > next {", ""},
	{"no call is owed", "broker/owed.go", `r == nil || r.frozen != ""`, `r == nil || r.frozen == ""`, ""},
	{"a check overlooks a fork", "internal/relay/decide/check.go", " && r.fork.dueAt == 0", "", "has not frozen"},
}

// A simulation that passes proves little until it is seen to fail.
func TestMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run("applies: "+m.name, func(t *testing.T) { m.overlay(t) })
	}
	chosen := mutants[:3]
	if *allMutants {
		chosen = mutants
	}
	for _, m := range chosen {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", m.overlay(t),
				"-run", "^TestSeeds$", ".").CombinedOutput()
			failure := regexp.MustCompile(`seed \d+, at .*` + m.symptom + `.*`).Find(output)
			if failure == nil {
				t.Fatalf("no seed caught it:\n%s", output)
			}
			t.Logf("%.200s", failure)
		})
	}
}

// overlay writes the file that tells the go command to build with the bug.
func (m mutant) overlay(t *testing.T) string {
	t.Helper()
	original, err := filepath.Abs(filepath.Join("..", "..", m.file))
	if err != nil {
		t.Fatal(err)
	}
	edited, err := overlay.Write(t.TempDir(), []overlay.Edit{{File: original, Old: m.sound, New: m.broken}})
	if err != nil {
		t.Fatal(err)
	}
	return edited
}
