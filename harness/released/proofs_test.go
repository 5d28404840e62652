package released_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (n *network) keptProof(key string) string {
	return filepath.Join(n.Layout.Dir, "proofs", key+".json")
}

// Rules 1 made no statement of a verdict or a freeze. CometBFT then attested a block with the time of the next.
func TestBlocksFromRules1ProveOutcomesAndNothingElse(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			n := unpack(t, "testdata/99ee7c5-"+engine+".tar.xz")
			n.startLedgers()
			stranger := " --keys " + t.TempDir()
			n.Eventually("verify "+n.keptProof("echoed")+stranger, "executed")
			n.Expect("verify "+n.keptProof("paid")+stranger+" --trust-retired", 0, "executed")

			const call = "bank/payments -> carrier/cargo index 1 executed"
			n.Eventually("calls carrier/cargo --incoming", call)
			listed := strings.Join(strings.Fields(n.OK("calls", "carrier/cargo", "--incoming")), " ")
			_, rest, _ := strings.Cut(listed, call+" height ")
			n.Expect("proof carrier/cargo --caller bank/payments --index 1 --height "+strings.Fields(rest)[0], 1,
				"from before rules version 2")

			evidence := filepath.Join(t.TempDir(), "evidence")
			n.Eventually("admin evidence bank port --out "+evidence, "Wrote")
			n.Eventually("verify "+evidence, "NOT proven", "holds no proof that a ledger froze its peer")
		})
	}
}

// Bank's nodes had left their first blocks to the archive. Retired validators signed "paid", and present ones "echoed".
func TestABlockThatNoNodeCanReadIsNeitherConfirmedNorDisowned(t *testing.T) {
	t.Parallel()
	n := unpack(t, "testdata/31ec329-comet.tar.xz")
	archive := filepath.Join(n.Layout.Dir, "archive", "bank")
	n.Must(os.RemoveAll(archive))
	n.startLedgers()
	n.Eventually("proceed bank --without bank.archive", "Told")
	for _, key := range []string{"paid", "echoed"} {
		n.Eventually("verify "+n.keptProof(key), "NOT proven", "has not confirmed it", "cannot be read now")
		n.Expect("verify "+n.keptProof(key)+" --trust-retired --signatures-only", 0, "executed",
			"Only the signatures are checked")
	}
}
