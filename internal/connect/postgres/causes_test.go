package postgres_test

import (
	"strings"
	"testing"
)

// forward has a bank defer a long call, for which it calls north/bank. It returns a backup from before that call's
// outcome, and then has north serve it.
func (b *bank) forward() (fallBack func(), ends func(string)) {
	b.prefix("reserve", "INSERT INTO ferry.calls (destination) VALUES ('north/bank'); RETURN ferry.defer();")
	b.connect()
	call := payment(0, "bob", 300)
	call.Long = true
	ends = b.send(call)
	b.becomes("SELECT pending, c.index FROM ferry.incoming, ferry.calls c", "true 1")
	backup := b.server.Backup()
	open(b.Net, "north").connect()
	return func() { b.fallBack(backup); b.connect() }, ends
}

func TestACommitThatRunsAgainFollowsTheTriggerThatCompletedItsCall(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, step text)")
	b.prefix("settle", `INSERT INTO steps (step) VALUES (NEW.destination); PERFORM pg_sleep(0.2);
		IF NEW.destination = 'north/bank' THEN INSERT INTO ferry.calls (destination) VALUES ('north/echo');
		ELSE PERFORM ferry.complete(id, ferry.accept()) FROM ferry.incoming; END IF;`)
	b.prefix("commit", "INSERT INTO steps (step) VALUES ('commit');")
	fallBack, ends := b.forward()
	ends("executed")
	fallBack()
	b.becomes("SELECT count(*) FROM steps", "3")
	b.is("SELECT step FROM steps ORDER BY n", "north/bank, north/echo, commit")
	b.becomes(problems, "")
}

func TestACommitWhoseCompletionIsLostForGoodIsAMismatch(t *testing.T) {
	b := south(t)
	fallBack, ends := b.forward()
	b.is("SELECT ferry.complete(id, ferry.accept()) FROM ferry.incoming", "true")
	ends("executed")
	fallBack()
	b.becomes(accounts, "ann 1000 0, bob 1300 0")
	b.is("SELECT index FROM ferry.misbookings", "1")
	b.becomes(problems, "south/bank from north/bank lane 0 mismatch")
}

// The refusal has no reason, so its result is the same as the acceptance's.
func TestACommitWhoseLostCompletionIsNowARefusalIsAMismatch(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "RETURN ferry.defer();")
	b.connect()
	call := payment(0, "bob", 300)
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT pending FROM ferry.incoming", "true")
	backup := b.server.Backup()
	b.is("SELECT ferry.complete(id, ferry.accept()) FROM ferry.incoming", "true")
	ends("executed")
	b.fallBack(backup)
	b.is("SELECT ferry.complete(id, ferry.refuse('')) FROM ferry.incoming", "true")
	b.connect()
	b.becomes(accounts, "ann 1000 0, bob 1300 0")
	b.is("SELECT index FROM ferry.misbookings", "1")
}

// loseTwoPayments has a trigger pay north/echo on the outcomes of a and then of b, and loses all four outcomes. After
// that, the trigger runs the given statement for a. The payments take their keys from an expression.
func (b *bank) loseTwoPayments(key, obstacle string) {
	b.exec("CREATE TABLE steps (n serial, index bigint); CREATE TABLE restored ()")
	b.prefix("settle", `IF NEW.key = 'a' AND EXISTS (TABLE restored) THEN `+obstacle+`; END IF;
		IF NEW.lane > 0 THEN INSERT INTO ferry.calls (key, destination) VALUES (`+key+`, 'north/echo');
		ELSE INSERT INTO steps (index) VALUES (NEW.index); END IF;`)
	b.connect()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('a', 'north/bank', 1), ('b', 'north/bank', 2)")
	b.becomes("SELECT count(index) FROM ferry.calls", "2")
	backup := b.server.Backup()
	for _, step := range [][2]string{{"a", "1"}, {"b", "1, 2"}} {
		b.exec("UPDATE ferry.calls SET cancel = true WHERE key = $1", step[0])
		b.becomes(written, step[1])
	}
	b.fallBack(backup)
	b.exec("INSERT INTO restored DEFAULT VALUES")
	b.connect()
}

const written = "SELECT index FROM steps ORDER BY n"

func TestOutcomesOfRowsThatAreMadeAgainKeepTheirPairsOrder(t *testing.T) {
	b := south(t)
	b.loseTwoPayments("DEFAULT", "PERFORM pg_sleep(1)")
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 2")
	b.becomes(problems, "")
}

// keepsFailing returns once a pair's failure, which is made to look old, has been tried again several times.
func (b *bank) keepsFailing(pair string) {
	b.Helper()
	own := " WHERE pair = '" + pair + "' AND kind IN ('applying', 'sending')"
	b.becomes("UPDATE ferry.problems SET since = now() - interval '1 hour', times = 0"+own+" RETURNING true", "true")
	b.becomes("SELECT times >= 5 FROM ferry.problems"+own, "true")
}

// passOver runs the statement that a pair's problem names.
func (b *bank) passOver(pair string) {
	b.Helper()
	statement := "SELECT ferry.pass_over('" + pair + "')"
	b.becomes(`SELECT substring(message, 'SELECT ferry[^)]*.') FROM ferry.problems
		WHERE kind <> 'doubt' AND pair = '`+pair+"'", statement)
	b.exec(statement)
}

func TestOutcomesKeepTheirOrderHoweverLongTheCodeThatMakesTheirRowsFails(t *testing.T) {
	for _, key := range []string{"DEFAULT", ownKey} {
		t.Run(key, func(t *testing.T) {
			b := south(t)
			b.loseTwoPayments(key, "RAISE 'not yet'")
			b.keepsFailing("south/bank to north/bank lane 1")
			b.is(written, "")
			b.exec("DELETE FROM restored")
			b.becomes(written, "1, 2")
			b.becomes(problems, "")
		})
	}
}

// linger gives a table 3 s to get a row, which it must not.
func linger(table string) string {
	return "FOR look IN 1..60 LOOP EXIT WHEN EXISTS (TABLE " + table + "); PERFORM pg_sleep(0.05); END LOOP"
}

const ownKey = "'for ' || NEW.key"

func TestOutcomesOfRowsThatAreMadeAgainUnderTheAppsKeysKeepTheirOrder(t *testing.T) {
	b := south(t)
	b.loseTwoPayments(ownKey, linger("steps"))
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 2")
	b.becomes(problems, "")
}

func TestARowThatIsMadeAgainAfterTheOperatorPassedOverItsCodeHasItsOutcomeInTurn(t *testing.T) {
	b := south(t)
	b.loseTwoPayments(ownKey, "RAISE 'not yet'")
	b.passOver("south/bank to north/bank lane 1")
	b.waitsFor("order", "call for a,", "steps")
	b.exec("DELETE FROM restored")
	b.becomes(written, "1, 2")
	b.becomes(problems, "")
}

// The release before has written the later outcome.
func TestARowThatIsMadeAgainAfterALaterOutcomeWaitsForTheOperator(t *testing.T) {
	b := south(t)
	b.loseTwoPayments(ownKey, "RAISE 'not yet'")
	b.exec("ALTER TABLE ferry.strays ALTER passed SET DEFAULT true")
	b.passOver("south/bank to north/bank lane 1")
	b.becomes(written, "2")
	b.exec("DELETE FROM restored")
	b.becomes("SELECT index FROM ferry.overtaken", "1")
	b.is(written, "2")
	b.writeOvertaken("south/bank to north/echo lane 0")
	b.becomes(written, "2, 1")
	b.becomes(problems, "")
}

// writeOvertaken runs the statement that the pair's problem names.
func (b *bank) writeOvertaken(pair string) {
	b.Helper()
	statement := "SELECT ferry.write_overtaken('" + pair + "')"
	b.is(`SELECT substring(message, 'SELECT ferry.*') FROM ferry.problems WHERE kind = 'overtaken'`, statement)
	b.exec(statement)
}

// After the restore, the stream of verdicts is slow.
func TestARowThatAReleaseMakesAgainHasItsOutcomeInTurn(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE steps (n serial, index bigint)")
	b.prefix("reserve", "RETURN ferry.defer();")
	b.prefix("release", insert("refund"))
	b.prefix("settle", `IF NEW.key = 'a' THEN `+insert("fee")+` ELSE INSERT INTO steps (index) VALUES (NEW.index);
		END IF;`)
	b.connect()
	call := payment(0, "bob", 1)
	call.Long = true
	b.send(call)
	b.exec("INSERT INTO ferry.calls (key, destination) VALUES ('a', 'north/bank')")
	b.becomes("SELECT pending, c.index FROM ferry.incoming, ferry.calls c", "true 1")
	backup := b.server.Backup()
	b.exec("SELECT ferry.complete(id, ferry.refuse('no')) FROM ferry.incoming")
	b.becomes(written, "1")
	b.exec("UPDATE ferry.calls SET cancel = true WHERE key = 'a'")
	b.becomes(written, "1, 2")
	b.fallBack(backup)
	b.delay("NEW.key IS NULL", "steps")
	b.connect()
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 2")
}

// delay has some events linger on their way into the inbox.
func (b *bank) delay(when, table string) {
	b.exec(`CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + linger(table) + `;
			RETURN NEW; END $$;
		CREATE TRIGGER delay BEFORE INSERT ON ferry.inbox FOR EACH ROW WHEN (` + when + `) EXECUTE FUNCTION delay()`)
}

// No code can make a row whose key is the random default, so nothing waits for one.
func TestLostRowsThatTheAppEntersAreAProblemOnlyOutOfOrder(t *testing.T) {
	a, z := "1a0c0000000-"+strings.Repeat("a", 32), "1a0c0000000-"+strings.Repeat("f", 32)
	for keys, want := range map[[2]string]string{{a, z}: "", {z, a}: "disorder"} {
		t.Run(want, func(t *testing.T) {
			b := south(t)
			b.connect()
			backup := b.server.Backup()
			b.exec(insert(a) + insert(z))
			b.becomes(unended, "0")
			b.fallBack(backup)
			b.connect()
			b.becomes("SELECT count(*) FROM ferry.strays", "2")
			for _, key := range keys {
				b.exec(insert(key))
				b.becomes(unended, "0")
			}
			b.is("SELECT kind FROM ferry.problems WHERE kind IN ('stray', 'disorder')", want)
		})
	}
}

// The pair of a has a row that cannot leave, and a's outcome must still make the first payment's row in time.
func TestAReplayPassesNoPairWhoseProblemIsOnlyALaterRow(t *testing.T) {
	b := south(t)
	b.exec(`CREATE FUNCTION jam() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM ferry.report(NEW.pair, 'sending', 'no room') FROM restored; RETURN NULL; END $$;
		CREATE TRIGGER jam AFTER INSERT ON ferry.inbox FOR EACH ROW WHEN (NEW.key = 'a') EXECUTE FUNCTION jam()`)
	b.loseTwoPayments("DEFAULT", linger("steps"))
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 2")
}

func TestAPairIsFailingWhileItsNextOutcomesRowCannotBeAnswered(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("ALTER TABLE ferry.calls ADD CONSTRAINT jam CHECK (index IS NULL)")
	b.exec(insert("a"))
	b.becomes("SELECT ferry.is_failing('south/bank to north/echo lane 0')", "true")
}

func TestAFailingPairThatTheOperatorPassesOverHoldsUpNoOtherOnceNothingIsMissing(t *testing.T) {
	b := south(t)
	b.prefix("settle", "IF NEW.key = 'bad' THEN RAISE 'never'; END IF;")
	b.connect()
	b.exec(insert("bad"))
	b.becomes(problems, "south/bank to north/echo lane 0 applying")
	backup := b.server.Backup()
	b.exec(insert("lost"))
	b.becomes("SELECT count(*) FROM ferry.inbox", "2")
	b.exec(`SET LOCAL ferry.event = 'later'; SET LOCAL ferry.keys = 0;
		INSERT INTO ferry.calls (destination, lane) VALUES ('north/echo', 1)`)
	b.becomes("SELECT outcome FROM ferry.calls WHERE lane = 1", "executed")
	b.fallBack(backup)
	b.connect()
	b.exec("INSERT INTO ferry.calls (key, destination, lane) VALUES ('other', 'north/echo', 1)")
	const executed = "SELECT key FROM ferry.calls WHERE outcome = 'executed'"
	b.keepsFailing("south/bank to north/echo lane 0")
	b.is(executed, "")
	b.is("SELECT ferry.pass_over('south/bank to north/echo lane 1')", "has no problem of applying or sending")
	b.passOver("south/bank to north/echo lane 0")
	b.becomes("DELETE FROM ferry.strays RETURNING true", "true")
	b.Eventually("doctor", "call 2 of south/bank to north/echo lane 0 waits in ferry.inbox")
	b.is(executed, "")
	b.exec(insert("lost"))
	b.becomes(executed, "other")
	b.is("SELECT ferry.pass_over('south/bank to north/echo lane 0')", "is not replaying")
	b.send(payment(0, "bob", 1))("executed")
}

func TestAReplayOfLostRowsWaitsForNoBlock(t *testing.T) {
	b := south(t)
	b.loseTwoPayments("DEFAULT", "WHILE EXISTS (TABLE restored) LOOP PERFORM pg_sleep(0.05); END LOOP")
	b.becomes("SELECT suspect IS NOT NULL FROM ferry.copies", "true")
	b.halt("south", true)
	b.exec("DELETE FROM restored")
	b.becomes("SELECT count(*) FROM steps", "2")
}

func TestAReplayOfRowsWithTheAppsKeysWaitsForNoBlock(t *testing.T) {
	b := south(t)
	b.loseTwoPayments(ownKey, "WHILE EXISTS (TABLE restored) LOOP PERFORM pg_sleep(0.05); END LOOP")
	b.Eventually("doctor", "what the database lost is replayed")
	b.halt("south", true)
	b.exec("DELETE FROM restored")
	b.becomes(written, "1, 2")
}

func TestAFirstCopyBelievesNoOldFailure(t *testing.T) {
	b := south(t)
	b.exec("SELECT ferry.report('south/bank to north/echo lane 0', 'applying', 'long over')")
	b.connect()
	b.becomes(surveyed, "true")
	b.is(problems, "")
}

func TestAReplayOfLostRowsOutlastsOneFailureAndComesBeforeNewCalls(t *testing.T) {
	b := south(t)
	b.exec("CREATE SEQUENCE tries")
	b.prefix("settle", "IF NEW.lane = 0 AND nextval('tries') = 1 THEN RAISE deadlock_detected; END IF;")
	b.prefix("reserve", "INSERT INTO steps (index) VALUES (0);")
	b.loseTwoPayments("DEFAULT", "WHILE EXISTS (TABLE restored) LOOP PERFORM pg_sleep(0.05); END LOOP")
	b.becomes("SELECT count(*) > 0 FROM ferry.inbox WHERE lost", "true")
	const line = "'south/bank to north/echo lane 0'"
	id := b.show("SELECT id FROM ferry.copies")
	b.exec("INSERT INTO ferry.problems VALUES (" + line + ", 'applying', 'just now', 1, now() + interval '1 hour')")
	b.exec("CALL ferry.apply('" + id + "', " + line + ", 100, NULL, NULL)")
	b.is("SELECT count(*) > 0 FROM ferry.inbox WHERE lost", "true")
	b.exec("CALL ferry.vote_on('" + id + `', 'south/bank from north/bank lane 0', 100, '{1}',
		ARRAY['{"account": "bob", "amount": 1}'::bytea], '{f}', ARRAY[now()], '{""}', NULL, NULL, NULL)`)
	b.is(written, "")
	b.exec("DELETE FROM restored")
	b.becomes("SELECT count(*) FROM steps", "2")
	b.is(written, "1, 2")
}
