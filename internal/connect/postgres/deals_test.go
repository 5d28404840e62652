package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// deal has north move money from Bob at south to Eve at east.
func deal(key, payee string, amount int) string {
	return fmt.Sprintf(`INSERT INTO ferry.calls (key, legs) VALUES ('%s', '[
		{"destination": "south/bank", "lane": 3, "payload": {"account": "bob", "amount": %d}},
		{"destination": "east/bank", "payload": {"account": "%s", "amount": %d}}]');`, key, -amount, payee, amount)
}

func TestADealCommitsInBothDatabasesOrInNeither(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, ledger("north"), ledger("south"), ledger("east"))
	north, south, east := open(n, "north"), open(n, "south"), open(n, "east")
	north.exec("DROP TRIGGER settle ON ferry.calls")
	south.exec("INSERT INTO bank.accounts VALUES ('bob', 1000)")
	east.exec("INSERT INTO bank.accounts VALUES ('eve', 0)")
	east.prefix("reserve", `IF call.deal -> 'legs' = '["south/bank", "east/bank"]' AND call.payload ->> 'amount' = '20'
		THEN RETURN ferry.defer(); END IF;`)
	north.connect()
	east.connect()
	south.connect().Kill()
	behind := south.server.Backup()
	south.connect("--database", fmt.Sprintf("host=%s,%s user=ferry dbname=postgres", south.server.Dir, behind.Dir))

	north.exec(deal("a", "eve", 300) + "INSERT INTO ferry.calls (key, destination, lane, payload) VALUES " +
		`('b', 'south/bank', 3, '{"account": "bob", "amount": 1}');` + deal("c", "nobody", 100) + deal("d", "eve", 20))
	const outcomes = "SELECT key, index, outcome, detail FROM ferry.calls ORDER BY key"
	const three = "a 1 executed <nil>, b 2 executed <nil>, c 3 rolled_back no such account, or not enough money, "
	north.becomes(outcomes, three+"d 4 <nil> <nil>")
	south.becomes(accounts, "bob 701 20")
	south.is("SELECT ferry.complete(id, ferry.refuse('too late')) FROM ferry.incoming", "false")

	// South's database loses the leg that it has prepared.
	south.server.Kill()
	behind.Start()
	south.use(behind)
	south.becomes(accounts, "bob 701 20")
	east.becomes("SELECT ferry.complete(id, ferry.accept()) FROM ferry.incoming WHERE vote = 'defer'", "true")
	north.becomes(outcomes, three+"d 4 executed <nil>")
	south.becomes(accounts, "bob 681 0")
	east.becomes(accounts, "eve 320 0")
	south.becomes("SELECT count(*) FROM ferry.outbox", "0")
	south.is(problems, "")

	const leg = `{"destination": "east/bank"}`
	for legs, want := range map[string]string{
		leg: "an array of objects", "[1, 2]": "an array of objects", "[" + leg + "]": "2 to 8",
		"[" + leg + ", {}]": "needs a destination", "[" + leg + `, {"to": "south/bank"}]`: "has only",
		"[" + leg + `, {"destination": "south/bank", "bytes": "!"}]`: "base64",
	} {
		north.is(fmt.Sprintf("INSERT INTO ferry.calls (legs) VALUES ('%s')", legs), want)
	}
}

func TestADatabaseChecksItsLegAgainstTheTermsAndAgainAfterARestore(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, ledger("north"), ledger("south"), ledger("east"))
	north, south, east := open(n, "north"), open(n, "south"), open(n, "east")
	north.exec("DROP TRIGGER settle ON ferry.calls")
	south.exec("INSERT INTO bank.accounts VALUES ('bob', 1000)")
	east.exec("INSERT INTO bank.accounts VALUES ('eve', 0)")
	south.prefix("reserve", `IF call.deal -> 'terms' -> 'debit' IS DISTINCT FROM call.payload -> 'amount'
		THEN RETURN ferry.refuse('not as agreed: ' || (call.deal ->> 'terms_base64')); END IF;`)
	north.connect()
	blind := east.connect()
	south.connect().Kill()
	behind := south.server.Backup()
	south.connect("--reads-terms", "--database",
		fmt.Sprintf("host=%s,%s user=ferry dbname=postgres", south.server.Dir, behind.Dir))
	on := func(key, column, terms string) string {
		return strings.NewReplacer("legs)", "legs, "+column+")", "]');", "]', '"+terms+"');").
			Replace(deal(key, "eve", 300))
	}
	const outcome, agreed = "SELECT outcome, detail FROM ferry.calls WHERE key = ", `{"debit": -300}`

	north.exec(on("a", "payload", agreed))
	north.becomes(outcome+"'a'", "rolled_back no_terms")
	blind.Kill()
	east.connect("--reads-terms")
	north.exec(on("b", "bytes", `\x00ff`) + on("c", "payload", agreed))
	north.becomes(outcome+"'b'", "rolled_back not as agreed: AP8=")
	north.becomes(outcome+"'c'", "executed <nil>")
	south.becomes(accounts, "bob 700 0")
	east.becomes(accounts, "eve 300 0")

	south.server.Kill()
	behind.Start()
	south.use(behind)
	south.becomes(accounts, "bob 700 0")
	south.becomes(problems, "")

	north.is(on("d", "bytes", ""), "1 to 1,024 bytes")
	north.is(on("d", "bytes", strings.Repeat("x", 1025)), "1 to 1,024 bytes")
}
