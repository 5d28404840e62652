package postgres_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestARowThatIsEnteredAgainHasFollowUpCallsOfItsOwn(t *testing.T) {
	b := south(t)
	b.prefix("settle", "IF NEW.key = 'invoice' THEN PERFORM bank.pay('ann', 'north/echo', 'fee', 1); END IF;")
	b.connect()
	enter := func(purged string, fees uint64) {
		b.exec("DELETE FROM ferry.calls WHERE " + purged + ";" + insert("invoice"))
		b.Until("the calls end, or fail", func() bool { return b.show(unended) == "0" || b.show(problems) != "" })
		b.is(accounts, fmt.Sprintf("ann %d 0, bob 1000 0", 1000-fees))
		if paid := b.saved("north/echo") - 1; paid != fees {
			t.Fatalf("the ledger has %d fees, and the books have %d", paid, fees)
		}
	}
	enter("false", 1)
	enter("key = 'invoice'", 2)
	backup := b.server.Backup()
	enter("true", 3)
	b.fallBack(backup)
	b.exec("DELETE FROM ferry.calls;" + insert("invoice"))
	b.connect()
	b.becomes(accounts, "ann 997 0, bob 1000 0")
	if paid := b.saved("north/echo") - 1; paid != 3 {
		t.Fatalf("the ledger has %d fees after the restore, and the books have 3", paid)
	}
}

func TestATriggerOnTheIndexMayCountOnADeferredConstraint(t *testing.T) {
	b := south(t)
	b.connect().Kill()
	// The sequence also counts the runs that fail.
	b.exec(`CREATE TABLE heads (key text PRIMARY KEY, run serial);
		CREATE TABLE lines (key text REFERENCES heads INITIALLY DEFERRED, run serial);
		CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO lines VALUES (NEW.key); INSERT INTO heads VALUES (NEW.key); RETURN NULL;
		END $$;
		CREATE TRIGGER book AFTER UPDATE OF index ON ferry.calls FOR EACH ROW EXECUTE FUNCTION book();
		SELECT bank.pay('ann', 'north/echo', '', 1) FROM generate_series(1, 20)`)
	b.connect()
	b.becomes(unended, "0")
	b.is("SELECT count(*), max(run) FROM lines", "20 20")
}

func TestAReplayedReserveGetsTheLedgersResultAndAnyOtherIsAProblem(t *testing.T) {
	b := south(t)
	b.exec("CREATE SEQUENCE berths")
	b.prefix("reserve", `RETURN ferry.accept(coalesce(
		CASE call.lane WHEN 1 THEN ferry.json(call.result) END, to_jsonb(nextval('berths'))));`)
	b.connect()
	backup := b.server.Backup()
	b.exec("SELECT setval('berths', 10)")
	b.send(payment(0, "bob", 1))("executed 11")
	b.send(payment(0, "bob", 1))("executed 12")
	b.send(payment(1, "bob", 1))("executed 13")
	b.becomes(accounts, "ann 1000 0, bob 1003 0")
	b.is(problems, "")

	b.fallBack(backup)
	b.connect()
	b.becomes(accounts, "ann 1000 0, bob 1003 0")
	b.is(problems, "south/bank from north/bank lane 0 mismatch")
	b.is("SELECT index, ferry.json(told), ferry.json(booked) FROM ferry.misbookings ORDER BY 1", "1 11 1, 2 12 2")
}

func TestTheResultThatADealDropsIsNoMismatch(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, ledger("north"), ledger("south"), ledger("east"))
	north, south, east := open(n, "north"), open(n, "south"), open(n, "east")
	south.prefix("reserve", "RETURN ferry.accept('7');")
	east.prefix("reserve", "RETURN ferry.defer();")
	for _, b := range []*bank{north, south, east} {
		b.exec("INSERT INTO bank.accounts VALUES ('bob', 1, 1), ('eve', 0, 0)")
		b.connect()
	}
	north.exec(deal("a", "eve", 1))
	east.becomes("SELECT ferry.complete(id, ferry.accept('8')) FROM ferry.incoming", "true")
	south.becomes(accounts, "bob 0 0, eve 0 0")
	east.becomes(accounts, "bob 1 1, eve 1 0")
	south.is(problems, "")
	east.is(problems, "")
}

// payTwice restores a bank whose trigger has paid on the last of two outcomes, and lets the other one come last. It
// returns the key of the first payment, once the second waits.
func (b *bank) payTwice(to string, first func()) (key string) {
	// The pairs go side by side, so either outcome may be written last. The table decides which.
	b.exec("CREATE TABLE slow AS SELECT 'a' AS key")
	b.prefix("settle", `IF NEW.key IN ('a', 'b') THEN
		IF NOT EXISTS (SELECT FROM ferry.calls WHERE outcome IS NULL) THEN
			PERFORM bank.pay('ann', '`+to+`', '', 10);
		ELSIF NEW.key = (TABLE slow) THEN RAISE 'not yet'; END IF;
	END IF;`)
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/echo', 1), ('b', 'north/echo', 2)")
	backup := b.server.Backup()
	b.connect()
	first()
	key = b.show("SELECT key FROM ferry.calls WHERE lane = 0")

	b.fallBack(backup)
	b.exec("UPDATE slow SET key = 'b'")
	b.connect()
	b.Until("the payment is made again, or waits", func() bool {
		// If the ledger has b first, its trigger needs a later outcome, which only the operator can let by.
		b.exec("SELECT ferry.pass_over(pair) FROM ferry.problems WHERE message ~ 'pass_over' AND NOT EXISTS " +
			"(TABLE ferry.passes) AND EXISTS (TABLE ferry.restores)")
		return b.saved(to) > 1 || b.show("SELECT count(*) FROM ferry.problems WHERE kind = 'doubt'") == "1"
	})
	if paid := b.saved(to); paid != 1 {
		b.Fatalf("the ledger has %d payments, and the books have 1", paid)
	}
	return key
}

func TestATriggerThatWaitsForTwoPairsPaysOnceThroughARestore(t *testing.T) {
	b := south(t)
	key := b.payTwice("north/echo", func() { b.becomes(accounts, "ann 990 0, bob 1000 0") })
	b.Eventually("doctor", "may repeat call "+key)
	b.exec(insert("later"))
	b.exec(`UPDATE ferry.calls SET cancel = true WHERE lane = 0 AND key <> 'later';
		UPDATE bank.accounts SET held = held + 10 WHERE name = 'ann'`)
	b.exec(`INSERT INTO ferry.calls (key, destination, payload)
		SELECT $1, destination, payload FROM ferry.calls WHERE cancel`, key)
	b.becomes("SELECT index, outcome FROM ferry.calls WHERE lane = 0 ORDER BY 1",
		"1 executed, 2 executed, <nil> not_saved")
	b.becomes(accounts, "ann 990 0, bob 1000 0")
	b.becomes(problems, "")
}

func TestARowInDoubtWaitsForACallThatIsStillOpenAndLeavesOnceThatIsExplained(t *testing.T) {
	b := south(t)
	// Nothing serves north/bank.
	key := b.payTwice("north/bank", func() { b.becomes("SELECT index FROM ferry.calls WHERE lane = 0", "1") })
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('later', 'north/bank')")
	b.exec(`INSERT INTO ferry.calls (key, destination, payload)
		SELECT $1, destination, payload FROM ferry.calls WHERE lane = 0 AND key <> 'later'`, key)
	// Entering the lost row releases nothing, since the row that waits may be its repeat.
	b.Until("the row still waits, or has left", func() bool {
		return b.saved("north/bank") > 1 || b.show("SELECT kind FROM ferry.problems WHERE message ~ 'by hand'") != ""
	})
	b.is("SELECT lost FROM ferry.doubts", key)
	if paid := b.saved("north/bank"); paid != 1 {
		t.Fatalf("the ledger has %d calls before the operator has released any", paid)
	}
	b.exec("DELETE FROM ferry.doubts")
	b.becomes("SELECT index, key = 'later' FROM ferry.calls WHERE lane = 0 ORDER BY 1", "1 false, 2 false, 3 true")
	b.becomes(problems, "")
}

func TestATriggersCallToNoPeerIsNotSaved(t *testing.T) {
	b := south(t)
	b.prefix("commit", "PERFORM bank.pay('ann', 'nowhere/bank', '', 1);")
	b.connect()
	b.send(payment(0, "bob", 20))("executed")
	b.becomes("SELECT outcome FROM ferry.calls", "not_saved")
}

func TestCodeThatResetsTheSessionMakesNoCallUnderARandomKey(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE public.habit AS SELECT true AS early")
	b.prefix("commit", `IF (SELECT early FROM public.habit) THEN RESET ALL; END IF;
		PERFORM bank.pay('ann', 'north/echo', 'fee', 1); RESET ALL;`)
	b.connect().Kill()
	backup := b.server.Backup()
	b.connect()
	b.send(payment(0, "bob", 20))("executed")
	b.Until("the fee is refused, or paid", func() bool {
		return b.show("SELECT kind FROM ferry.problems WHERE message ~ 'RESET ALL'") != "" || b.saved("north/echo") > 0
	})
	for _, restore := range []bool{false, true} {
		if restore {
			b.fallBack(backup)
		}
		if b.exec("UPDATE habit SET early = false"); restore {
			b.connect()
		}
		b.becomes(accounts, "ann 999 0, bob 1020 0")
	}
	if paid := b.saved("north/echo"); paid != 1 {
		t.Fatalf("the ledger has %d fees, and the books have 1", paid)
	}
}

func TestAReplayedReserveKnowsThatItsCallWasLong(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "UPDATE bank.accounts SET cents = cents + 5 WHERE name = 'ann' AND call.long;")
	b.connect()
	backup := b.server.Backup()
	call := payment(0, "bob", 20)
	call.Long = true
	b.send(call)("executed")
	b.send(payment(0, "bob", 0))("executed")
	b.becomes(accounts, "ann 1005 0, bob 1020 0")
	b.fallBack(backup)
	// A new gateway must read those blocks from the ledger's history.
	b.Process("south.gateway0").Kill()
	b.Revive("south.gateway0")
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.becomes("SELECT cents FROM bank.accounts WHERE name = 'bob'", "1021")
	b.is(accounts, "ann 1005 0, bob 1021 0")
	b.is(problems, "")
}

func TestARepeatThatIsMadeAfterItsLostRowWasEnteredIsInDoubt(t *testing.T) {
	b := south(t)
	// Which outcome comes last decides the key, so the table stands in for that.
	b.exec("CREATE TABLE last AS SELECT 'a' AS key")
	b.prefix("settle", "IF NEW.key = (TABLE last) THEN PERFORM bank.pay('ann', 'north/echo', '', 10); END IF;")
	b.connect().Kill()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/echo', 1), ('b', 'north/echo', 2)")
	backup := b.server.Backup()
	b.connect()
	b.becomes(accounts, "ann 990 0, bob 1000 0")
	key := b.show("SELECT key FROM ferry.calls WHERE lane = 0")
	payload := b.show("SELECT payload::text FROM ferry.calls WHERE lane = 0")

	b.fallBack(backup)
	b.exec("UPDATE last SET key = 'b'; UPDATE bank.accounts SET held = 10 WHERE name = 'ann'")
	b.exec("INSERT INTO ferry.calls (key, destination, payload) VALUES ($1, 'north/echo', $2)", key, payload)
	b.connect()
	b.Until("the payment is made again, or waits", func() bool {
		// If the ledger has b first, its trigger needs a later outcome, which only the operator can let by.
		b.exec("SELECT ferry.pass_over(pair) FROM ferry.problems WHERE message ~ 'pass_over' AND NOT EXISTS " +
			"(TABLE ferry.passes) AND EXISTS (TABLE ferry.restores)")
		return b.saved("north/echo") > 1 || b.show("SELECT kind FROM ferry.problems WHERE kind = 'doubt'") != ""
	})
	if paid := b.saved("north/echo"); paid != 1 {
		t.Fatalf("the ledger has %d payments for one order", paid)
	}
}
