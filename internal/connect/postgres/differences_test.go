package postgres_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// waitsFor returns once some work has a problem, and fails if that work is done instead, which gives a table a row.
func (b *bank) waitsFor(kind, message, table string) {
	b.Helper()
	done := "SELECT count(*) FROM " + table
	waits := "SELECT count(*) > 0 FROM ferry.problems WHERE kind = '" + kind + "' AND message ~ '" + message + "'"
	b.Until("the work waits, or is done", func() bool { return b.show(done) != "0" || b.show(waits) == "true" })
	b.is(done, "0")
}

const replayed = "SELECT checked AND NOT ferry.is_replaying() FROM ferry.copies"

// Each call is offered early, and arrives only after the restore. So no block has a place for its first reserve.
func TestARowThatReserveMakesAgainHasItsOutcomeInTurn(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"DEFAULT", "'a'"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			b := open(testnet.Start(t, ledger("north"), ledger("south"), ledger("east")), "south")
			const call = "INSERT INTO ferry.calls (key, destination) VALUES (%s, 'east/echo');"
			b.exec("CREATE TABLE steps (n serial, index bigint); INSERT INTO bank.accounts VALUES ('bob', 0)")
			b.prefix("settle", "INSERT INTO steps (index) VALUES (NEW.index);")
			b.prefix("reserve", "IF call.lane = 1 THEN "+fmt.Sprintf(call, key)+" END IF;")
			b.connect()
			b.send(payment(0, "bob", 1))("executed")
			backup := b.server.Backup()
			var ends func(string)
			b.LoseDelivery("south", func() {
				ends = b.send(payment(1, "bob", 1))
				b.becomes("SELECT count(*) FROM ferry.calls", "1")
			})
			b.Stop("north.node0")
			b.Start("relay-0")
			b.exec(fmt.Sprintf(call, "'b'"))
			b.becomes(written, "1, 2")
			b.fallBack(backup)
			b.exec(fmt.Sprintf(call, "'b'"))
			b.connect()
			b.becomes(replayed, "true")
			b.waitsFor("order", "whose row is lost", "steps")
			b.Start("north.node0")
			ends("executed")
			b.becomes(written, "1, 2")
			b.becomes(problems, "")
		})
	}
}

// loseRows loses rows of the app's own transactions once they have had their outcomes, and starts no connector.
func (b *bank) loseRows(statements string) {
	b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE reserved ()")
	b.prefix("settle", "INSERT INTO steps (index) VALUES (NEW.index);")
	b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
	b.connect()
	backup := b.server.Backup()
	b.exec(statements)
	b.becomes(unended, "0")
	b.fallBack(backup)
}

func TestOutcomesWaitForAnEarlierLostRowUntilItIsEnteredOrGivenUp(t *testing.T) {
	for word, want := range map[string]string{
		insert("a"): "1, 2, 3", "DELETE FROM ferry.strays WHERE key = 'a'": "2, 3",
	} {
		t.Run(word[:6], func(t *testing.T) {
			b := south(t)
			b.loseRows(insert("a") + insert("b") + insert("c"))
			b.connect()
			b.becomes("SELECT count(*) FROM ferry.strays", "3")
			b.exec(insert("c") + insert("b"))
			b.waitsFor("order", "call a,", "steps")
			b.becomes("SELECT count(*) FROM ferry.deferred", "2")
			b.exec(word)
			b.becomes(written, want)
			b.becomes(problems, "")
			b.is("SELECT key FROM ferry.deferred UNION SELECT key FROM ferry.strays", "")
		})
	}
}

const (
	payAll = "SELECT bank.pay('ann', 'north/echo', '', 1000)"
	sent   = "ferry.calls WHERE index > 0"
)

func TestNoCallSpendsWhatALostTransactionOfTheAppsHasPaid(t *testing.T) {
	b := south(t)
	b.loseRows(payAll)
	b.exec(payAll)
	ends := b.send(payment(0, "ann", -1000))
	b.connect()
	b.waitsFor("doubt", "could spend.*ferry.strays", sent)
	b.waitsFor("voting", "could spend.*ferry.strays", "reserved")
	b.exec("UPDATE ferry.calls SET cancel = true")
	b.becomes("SELECT outcome FROM ferry.calls", "not_saved")
	b.exec("UPDATE bank.accounts SET cents = 0 WHERE name = 'ann'; DELETE FROM ferry.strays")
	ends(uncovered)
	b.exec(insert("new"))
	b.becomes("SELECT index FROM "+sent, "2")
}

// The new call's reserve takes the lost row's key from a counter, for another payment.
func TestACallThatOnlyGivesALostRowsKeyAgainIsNotReserved(t *testing.T) {
	b := south(t)
	b.prefix("reserve", `INSERT INTO ferry.calls (key, destination, payload)
		SELECT 'payment ' || count(*), 'north/echo', '{}' FROM ferry.calls;`)
	b.loseRows(insert("payment 0"))
	b.send(payment(0, "ann", -1000))
	b.connect()
	b.waitsFor("voting", "could spend what call payment 0", "reserved")
	b.becomes("SELECT times > 2 FROM ferry.problems WHERE kind = 'voting'", "true")
	b.is("SELECT count(*) FROM ferry.calls", "0")
}

// The app itself had paid the order's fee, which the order's reserve now pays again under the same key.
func TestNoCallIsAcceptedForMakingOneLostRowWhileAnotherIsMissing(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "IF amount = -1000 THEN "+insert("fee")+" END IF;")
	b.loseRows(insert("fee") + payAll)
	b.send(payment(0, "ann", -1000))
	b.connect()
	b.becomes("SELECT outcome FROM ferry.calls WHERE key = 'fee'", "executed")
	b.exec("DELETE FROM ferry.problems WHERE kind = 'voting'")
	b.waitsFor("voting", "could spend", "bank.accounts WHERE cents = 0")
}

// The app's counter has gone back too, so a new row has the lost call's key before the connector can check. Nothing
// serves north/bank. That row's refusal is slow.
func TestANewRowWithALostCallsKeyDoesNotHideIt(t *testing.T) {
	for payee, list := range map[string]string{"north/echo": "strays", "north/bank": "open_calls"} {
		t.Run(list, func(t *testing.T) {
			b := south(t)
			b.exec("CREATE TABLE reserved ()")
			b.prefix("reserve", "INSERT INTO reserved DEFAULT VALUES;")
			b.connect()
			backup := b.server.Backup()
			const invoice = "INSERT INTO ferry.calls (key, destination, payload) VALUES ('invoice', $1, $2)"
			b.exec(invoice, payee, "{}")
			b.becomes("SELECT index FROM ferry.calls", "1")
			b.becomes(unended+" AND destination = 'north/echo'", "0")
			b.fallBack(backup)
			b.exec(`CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + linger("reserved") + `;
					RETURN NULL; END $$;
				CREATE TRIGGER slow AFTER UPDATE OF reason ON ferry.calls FOR EACH ROW EXECUTE FUNCTION slow()`)
			b.exec(invoice, payee, `{"another": true}`)
			b.send(payment(0, "ann", -1000))
			b.connect()
			b.waitsFor("voting", "could spend what call invoice.*ferry."+list, "reserved")
		})
	}
}

func TestARestartDoesNotTakeBackTheOperatorsWordOnAnOpenCall(t *testing.T) {
	b := south(t)
	b.connect()
	backup := b.server.Backup()
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('lost', 'north/bank')")
	b.becomes("SELECT index FROM ferry.calls", "1")
	b.fallBack(backup)
	b.connect()
	b.becomes("DELETE FROM ferry.open_calls RETURNING key", "lost")
	b.send(payment(0, "bob", 1))("executed")
	b.reconnect()
	b.becomes(replayed, "true")
	b.is("SELECT key FROM ferry.unbooked", "")
	b.Process("south.copy0").Kill()
	_, err := b.Client("south").Cancel(b.Ctx, "bank", "lost")
	b.Must(err)
	b.connect()
	b.becomes("SELECT lost FROM ferry.strays", "false")
}

func TestALongCallsOutcomeEndsNoWaitForALostRow(t *testing.T) {
	const long = "INSERT INTO ferry.calls (key, destination, long) VALUES ('long', 'north/echo', true);"
	b := south(t)
	b.loseRows(insert("a") + long + insert("c"))
	b.exec(long + insert("c"))
	b.connect()
	b.becomes(written, "2")
	b.waitsFor("order", "call a,", "steps WHERE index = 3")
	b.exec(insert("a"))
	b.becomes(written, "2, 1, 3")
	b.becomes(problems, "")
}

func TestLargeDeferredOutcomesAreResumedAFewAtATime(t *testing.T) {
	const pair = "'south/bank to north/echo lane 0'"
	b := south(t)
	b.exec(`INSERT INTO ferry.pairs VALUES (` + pair + `, 0, 0, 0);
		INSERT INTO ferry.strays (pair, index, key, outcome, lost) VALUES (` + pair + `, 1, 'a', 'executed', true);
		SELECT ferry.defer_outcome(jsonb_populate_record(NULL::ferry.inbox, jsonb_build_object('pair', ` + pair + `,
			'index', n, 'key', n::text, 'verdict', 'executed', 'result', repeat('x', 1 << 18))), NULL)
		FROM generate_series(2, 41) n;
		DELETE FROM ferry.strays; SELECT ferry.review_deferred('south/bank')`)
	b.is("SELECT min(index), max(index) FROM ferry.inbox", "2 17")
}

func TestNoBerthIsSoldAgainWhileTheBooksDifferFromWhatACallerWasTold(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE berths (n integer PRIMARY KEY); CREATE TABLE first AS SELECT 1 AS n")
	b.prefix("reserve", `INSERT INTO berths SELECT min(n) FROM generate_series((TABLE first), 9) n
			WHERE n NOT IN (TABLE berths) RETURNING n INTO amount;
		RETURN ferry.accept(to_jsonb(amount));`)
	b.connect()
	backup := b.server.Backup()
	b.exec("UPDATE first SET n = 2")
	b.send(payment(0, "bob", 1))("executed 2")
	b.fallBack(backup)
	ends := b.send(payment(0, "bob", 1))
	b.exec(insert("new"))
	b.connect()
	b.waitsFor("voting", "ferry.misbookings", "berths WHERE n = 2")
	b.waitsFor("doubt", "ferry.misbookings", sent)
	b.exec("UPDATE berths SET n = 2; DELETE FROM ferry.misbookings")
	ends("executed 1")
	b.becomes(unended, "0")
}

// The app has given another result in place of the lost one, so the verdict seems to lack nothing. Its commit is slow.
func TestNoCallIsReservedBeforeAVerdictIsComparedWithASecondCompletion(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE restored (); CREATE TABLE reserved ()")
	b.prefix("reserve", "IF call.long THEN RETURN ferry.defer(); END IF; INSERT INTO reserved DEFAULT VALUES;")
	b.prefix("commit", "IF EXISTS (TABLE restored) THEN "+linger("reserved")+"; END IF;")
	b.connect()
	call := payment(0, "bob", 300)
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT pending FROM ferry.incoming", "true")
	backup := b.server.Backup()
	b.exec("SELECT ferry.complete(id, ferry.accept('1')) FROM ferry.incoming")
	ends("executed 1")
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES; SELECT ferry.complete(id, ferry.accept('2')) FROM ferry.incoming")
	b.send(payment(1, "bob", 1))
	b.connect()
	b.waitsFor("voting", "ferry.misbookings", "reserved")
}

func TestNoCompletionAcceptsACallWhileTheBooksLackALostRow(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "RETURN ferry.defer();")
	b.connect()
	call := payment(0, "bob", 300)
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT pending FROM ferry.incoming", "true")
	backup := b.server.Backup()
	b.exec(insert("lost"))
	b.becomes(unended, "0")
	b.fallBack(backup)
	b.is("SELECT ferry.complete(id, ferry.accept()) FROM ferry.incoming", "true")
	b.connect()
	b.waitsFor("doubt", "could spend what call lost", "bank.accounts WHERE cents = 1300")
	b.exec(insert("lost"))
	ends("executed")
	b.becomes(problems, "")
}

// Another program calls as the service while the connector is at work. A restart or a crash then follows.
func TestAStrayThatNoRestoreHasMadeHoldsNothingUp(t *testing.T) {
	b := south(t)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	crash := func() { b.server.Kill(); b.server.Start(); b.use(b.server) }
	for i, fault := range []func(){func() {}, b.reconnect, crash} {
		key := fmt.Sprint("foreign ", i)
		_, err := b.Client("south").Send(b.Ctx, client.Call{From: "bank", To: "north/echo", Key: key})
		b.Must(err)
		b.becomes("SELECT lost FROM ferry.strays WHERE key = '"+key+"'", "false")
		b.exec("CHECKPOINT")
		fault()
		b.send(payment(0, "bob", 1))("executed")
		b.exec(insert("after " + key))
		b.becomes(unended, "0")
	}
}

func TestWhatTheReleaseBeforeHasOnRecordHoldsNothingUp(t *testing.T) {
	t.Parallel()
	b := &bank{Net: testnet.Start(t, ledger("north"), ledger("south")), name: "south"}
	b.use(pgtest.New(t))
	b.installReleasedSchema(b.server.Database(), 8)
	b.exec(readFile(t, "../../../examples/postgres/bank.sql"))
	b.exec(`INSERT INTO bank.accounts VALUES ('bob', 0);
		INSERT INTO ferry.strays VALUES ('south/bank to north/echo lane 0', 0, 'invoice', 'executed');
		INSERT INTO ferry.misbookings VALUES ('south/bank from east/bank lane 0', 1)`)
	b.connect()
	b.send(payment(0, "bob", 1))("executed")
	b.exec(insert("new"))
	b.becomes("SELECT outcome FROM ferry.calls", "executed")
}

// The app has promised ann's money again before the connector has seen that a call has taken it.
func TestARowThatHoldsWhatAReplayNeedsCanBeCancelled(t *testing.T) {
	const pair = "south/bank from north/bank lane 0"
	b := south(t)
	b.connect()
	backup := b.server.Backup()
	b.send(payment(0, "ann", -1000))("executed")
	b.fallBack(backup)
	b.exec(payAll)
	b.connect()
	b.keepsFailing(pair)
	b.exec("UPDATE ferry.calls SET cancel = true")
	b.passOver(pair)
	b.becomes(accounts, "ann 0 0, bob 1000 0")
	b.is("SELECT outcome, reason FROM ferry.calls", "not_saved cancelled")
	b.becomes(replayed, "true")
	b.becomes(problems, "")
}
