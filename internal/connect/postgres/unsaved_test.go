package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// The row waits for a peer that is away, and is cancelled once bob has been paid.
func TestAReplayRunsATriggerOnAnUnsavedRowAfterTheVerdictsThatPrecededIt(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	b.Stop("east.node0")
	b.exec(`INSERT INTO bank.accounts VALUES ('ann', 0), ('bob', 0);
		CREATE TABLE seen (cents bigint); CREATE TABLE restored ()`)
	b.prefix("settle", "INSERT INTO seen SELECT cents FROM bank.accounts WHERE name = 'bob';")
	b.prefix("commit", "IF EXISTS (TABLE restored) THEN "+linger("seen")+"; END IF;")
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination, long) VALUES ('a', 'east/bank', true)")
	backup := b.server.Backup()
	b.connect()
	b.send(payment(0, "ann", 1))("executed")
	b.send(payment(0, "bob", 500))("executed")
	b.becomes(accounts, "ann 1 0, bob 500 0")
	b.exec("UPDATE ferry.calls SET cancel = true")
	b.becomes("TABLE seen", "500")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	b.connect()
	b.becomes("SELECT count(*) FROM seen", "1")
	b.is("TABLE seen", "500")
}

// withALine has a peer that is down, and for which calls wait at the gateway.
func withALine(t *testing.T) *bank {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	b.Stop("east.node0")
	b.connect()
	b.exec(insert("first"))
	b.becomes(unended, "0")
	gateway, sent := b.Link("south", b.Token("south")), 0
	b.Until("east has no room", func() bool {
		sent++
		res, err := gateway.CallBatch(b.Ctx, &ferryv1.CallBatchRequest{Calls: []*ferryv1.Call{
			{From: "echo", To: "east/echo", Key: fmt.Sprint("e", sent), TimeoutMs: 59_000},
			{From: "echo", To: "north/echo", Key: fmt.Sprint("n", sent)},
		}})
		b.Must(err)
		return res.Answers[0].Failure.GetCause() == ferryv1.Cause_CAUSE_BACKPRESSURE
	})
	return b
}

const manyRows = `INSERT INTO ferry.calls (key, destination, timeout)
	SELECT 'k' || n, 'east/bank', '59 s' FROM generate_series(1, 500) n;`

const cancelLast, lastOutcome = "UPDATE ferry.calls SET cancel = true WHERE key = 'k500'",
	"SELECT outcome, reason FROM ferry.calls WHERE key = 'k500'"

// A replay puts the outcome at the row's withdrawal, so it must not have waited for the rows before it.
func TestACancelledRowHasItsOutcomeThoughAnEarlierRowWaits(t *testing.T) {
	b := withALine(t)
	b.exec(manyRows + cancelLast)
	b.becomes(lastOutcome, "not_saved cancelled")
}

// The client withdraws the key of a call whose document is missing as soon as it is given that call.
func TestARefusedRowHasItsOutcomeThoughAnEarlierRowWaits(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	b.Stop("east.node0")
	b.connect()
	b.exec(`INSERT INTO ferry.calls (key, destination, long, attachments)
		VALUES ('k1', 'east/bank', true, NULL), ('k500', 'east/bank', true, ARRAY[repeat('ab', 32)]),
			('k501', 'east/bank', true, NULL)`)
	b.becomes("SELECT key FROM ferry.calls WHERE outcome = 'not_saved'", "k500")
	b.Start("east.node0")
	b.becomes("SELECT key, index FROM ferry.calls ORDER BY key", "k1 1, k500 <nil>, k501 2")
}

// The first write of the outcome fails, which ends the chain. The next must not stop at the row that waits.
func TestAWithdrawnRowHasItsOutcomeThoughItsChainEndsFirst(t *testing.T) {
	t.Parallel()
	b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
	b.Stop("east.node0")
	b.connect()
	b.exec(insert("first"))
	b.becomes(unended, "0")
	b.exec(`CREATE SEQUENCE tries; CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF nextval('tries') = 1 THEN RAISE 'not yet'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER fail AFTER UPDATE OF reason ON ferry.calls FOR EACH ROW EXECUTE FUNCTION fail();
		INSERT INTO ferry.calls (key, destination, long) VALUES ('k1', 'east/bank', true), ('k500', 'east/bank', true);
		` + cancelLast)
	b.becomes(lastOutcome, "not_saved cancelled")
}

func TestARowThatIsCancelledInAGatewaysLineIsNeverSaved(t *testing.T) {
	b := withALine(t)
	b.exec(manyRows)
	b.becomes("SELECT index FROM ferry.calls WHERE key = 'k1'", "1")
	b.exec(cancelLast)
	b.becomes(lastOutcome, "not_saved cancelled")
}

// The ledger has no event for a row that it never saved, so the withdrawal of its key places that row's trigger.
func TestARowThatATriggerOnAnUnsavedRowMakesAgainHasItsOutcomeInTurn(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE restored ()")
	b.prefix("settle", `IF NEW.key = 'a' AND EXISTS (TABLE restored) THEN `+linger("steps")+`; END IF;
		IF NEW.key = 'a' THEN INSERT INTO ferry.calls (key, destination) VALUES (`+ownKey+`, 'north/echo');
		ELSE INSERT INTO steps (index) VALUES (NEW.index); END IF;`)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', 'nowhere/bank')")
	backup := b.server.Backup()
	b.connect()
	b.becomes(written, "1")
	b.exec(insert("b"))
	b.becomes(written, "1, 2")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES;" + insert("b"))
	b.connect()
	b.becomes(written, "1, 2")
	b.exec(insert("c"))
	b.becomes(written, "1, 2, 3")
	b.is("SELECT outcome FROM ferry.calls WHERE key = 'for a'", "executed")
}

// The backup has the refusal's outcome in its inbox, where that has no block.
func TestAReplayTakesNoRowForLostBeforeAnOutcomeFromNoBlockIsWritten(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE restored (); CREATE TABLE free ()")
	b.prefix("settle", `IF NEW.key = 'a' AND NOT EXISTS (TABLE free) THEN RAISE 'not yet'; END IF;
		IF NEW.key = 'a' AND EXISTS (TABLE restored) THEN `+linger("steps")+`; END IF;
		IF NEW.key = 'a' THEN INSERT INTO ferry.calls (key, destination) VALUES (`+ownKey+`, 'north/echo');
		ELSE INSERT INTO steps (index) VALUES (NEW.index); END IF;`)
	b.connect()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', 'nowhere/bank')")
	b.becomes("SELECT verdict FROM ferry.inbox", "not_saved")
	backup := b.server.Backup()
	b.exec("INSERT INTO free DEFAULT VALUES")
	b.becomes(written, "1")
	b.exec(insert("b"))
	b.becomes(written, "1, 2")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES; INSERT INTO free DEFAULT VALUES;" + insert("b"))
	b.connect()
	b.becomes("SELECT (SELECT count(*) FROM steps) + (SELECT count(*) FROM ferry.overtaken)", "2")
	b.is(written, "1, 2")
}

// The first call's commit fails for a while, so the second one's row is made and refused first.
func TestAReplayPlacesAPairsUnsavedRowsThoughItMakesThemInAnotherOrder(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE free ()")
	b.prefix("commit", `IF call.lane = 0 AND NOT EXISTS (TABLE free) THEN RAISE 'not yet'; END IF;
		INSERT INTO ferry.calls (destination, payload) VALUES ('nowhere/bank', to_jsonb(call.lane));`)
	b.prefix("settle", "INSERT INTO steps (index) VALUES (NEW.payload::bigint); RETURN NULL;")
	b.connect()
	backup := b.server.Backup()
	b.send(payment(0, "bob", 1))("executed")
	b.send(payment(1, "bob", 1))("executed")
	b.becomes(written, "1")
	b.exec("INSERT INTO free DEFAULT VALUES")
	b.becomes(written, "1, 0")
	b.fallBack(backup)
	b.exec("INSERT INTO free DEFAULT VALUES")
	b.connect()
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 0")
}

func underRules7(t *testing.T) *bank {
	t.Parallel()
	old := ledger("south")
	old.Rules = 7
	b := open(testnet.Start(t, ledger("north"), old), "south")
	b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000)")
	return b
}

func TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaid(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *bank{"rules 8": south, "rules 7": underRules7} {
		t.Run(name, func(t *testing.T) {
			if err := spendAfterATriggerOnAnUnsavedRow(start(t), "DEFAULT"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaidUnderTheAppsKey(t *testing.T) {
	if err := spendAfterATriggerOnAnUnsavedRow(south(t), ownKey); err != nil {
		t.Error(err)
	}
}

func TestANewCallCannotSpendWhatATriggerOnAnUnsavedRowHasPaidUnderRules7(t *testing.T) {
	if err := spendAfterATriggerOnAnUnsavedRow(underRules7(t), ownKey); err != nil {
		t.Error(err)
	}
}

func spendAfterATriggerOnAnUnsavedRow(b *bank, key string) (spent error) {
	b.exec("CREATE TABLE restored (); CREATE TABLE reserved ()")
	b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
	b.prefix("settle", `IF NEW.key = 'a' THEN
		IF EXISTS (TABLE restored) THEN `+linger("reserved")+`; END IF;
		UPDATE bank.accounts SET cents = cents - 1000 WHERE name = 'ann' AND cents > held;
		INSERT INTO ferry.calls (key, destination) VALUES (`+key+`, 'north/bank'); END IF;`)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', 'nowhere/bank')")
	backup := b.server.Backup()
	b.connect()
	b.becomes("SELECT count(index) FROM ferry.calls", "1")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	north := b.Client("north")
	saved, err := north.Send(b.Ctx, payment(0, "ann", -1000))
	b.Must(err)
	b.connect()
	status, err := north.Await(b.Ctx, "bank", saved)
	b.Must(err)
	if status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
		spent = errors.New("a new call has collected the money that the trigger had paid")
	}
	return spent
}

// Each commit makes a row that is refused, and the next call comes only once that row's trigger has run.
func TestAReplayRunsTriggersOnUnsavedRowsThatCodeMakesAgainBetweenTheSameVerdicts(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, index bigint)")
	b.prefix("commit", `INSERT INTO steps (index) VALUES (call.index);
		INSERT INTO ferry.calls (destination, lane) VALUES ('nowhere/bank', call.index % 2);`)
	b.prefix("settle", "INSERT INTO steps (index) VALUES (0);")
	b.connect()
	backup := b.server.Backup()
	for i := range 4 {
		b.send(payment(0, "bob", 1))("executed")
		b.becomes("SELECT count(*) FROM steps", fmt.Sprint(2*i+2))
	}
	first := b.show(written)
	b.fallBack(backup)
	b.connect()
	b.becomes("SELECT count(*) FROM steps", "8")
	b.is(written, first)
	b.becomes("SELECT count(*) FROM ferry.problems WHERE kind <> 'invalid row'", "0")
}
