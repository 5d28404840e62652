package postgres_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func payment(lane uint8, account string, amount int) client.Call {
	return client.Call{
		From: "bank", To: "south/bank", Lane: lane,
		Payload: fmt.Appendf(nil, `{"account": %q, "amount": %d}`, account, amount),
	}
}

// send makes a call from north, and returns a function that waits for it to end in the given way.
func (b *bank) send(call client.Call) (ends func(want string)) {
	b.Helper()
	north := b.Client("north")
	saved, err := north.Send(b.Ctx, call)
	b.Must(err)
	return func(want string) {
		b.Helper()
		status, err := north.Await(b.Ctx, call.From, saved)
		b.Must(err)
		got := fmt.Sprint(connect.Word(status.Verdict), " ", connect.Word(status.Reason), " ", string(status.Result))
		if !strings.HasPrefix(strings.Join(strings.Fields(got), " "), want) {
			b.Fatalf("the call ended as %q, want %q", got, want)
		}
	}
}

// prefix puts statements before those of the example's function.
func (b *bank) prefix(function, statements string) {
	definition := b.show(fmt.Sprintf("SELECT pg_get_functiondef('bank.%s'::regproc)", function))
	b.exec(strings.Replace(definition, "BEGIN", "BEGIN "+statements, 1))
}

func TestAReservationOutlivesItsCopyAndEndsOnlyWithItsVerdict(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE gate (); CREATE TABLE runs (index bigint)")
	b.prefix("reserve", "INSERT INTO runs VALUES (call.index); PERFORM FROM gate;")
	// The connector dies while each reservation is being made, so its vote is never cast.
	lose := func(call client.Call, want string) func(string) {
		p := b.connect()
		gate := b.begin("LOCK gate")
		ends := b.send(call)
		b.becomes("SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
		b.Pause(p)
		b.Must(gate.Commit(b.Ctx))
		b.becomes(accounts, want)
		p.Kill()
		return ends
	}
	b.exec("ALTER FUNCTION bank.reserve SET lock_timeout = 0")
	ends := lose(payment(0, "ann", -700), "ann 1000 700, bob 1000 0")
	b.is("UPDATE bank.accounts SET cents = cents - 400 WHERE name = 'ann'", "covered")
	p := b.connect()
	ends("executed")
	b.becomes(accounts, "ann 300 0, bob 1000 0")
	p.Kill()

	call := payment(0, "bob", -700)
	call.Key = "doomed"
	ends = lose(call, "ann 300 0, bob 1000 700")
	_, err := b.Client("north").Cancel(b.Ctx, "bank", call.Key)
	b.Must(err)
	ends("rolled_back cancelled")
	b.connect()
	b.becomes(accounts, "ann 300 0, bob 1000 0")
	b.is("SELECT index FROM runs ORDER BY 1", "1, 2")

	// An offer that comes after its verdict reserves nothing.
	b.exec("INSERT INTO ferry.copies (id, service, serves, checked) VALUES ('late', 'another', '', true)")
	late, err := pgx.Connect(b.Ctx, b.server.Database()+" search_path=bank,ferry")
	b.Must(err)
	defer late.Close(b.Ctx)
	var votes []string
	err = late.QueryRow(b.Ctx, `CALL ferry.vote_on('late', 'south/bank from north/bank lane 0', 2000, '{2}',
		ARRAY['{"account": "bob", "amount": -1}'::bytea], '{false}', '{NULL}', '{NULL}', NULL, NULL, NULL)`,
	).Scan(&votes, nil, nil)
	if b.Must(err); fmt.Sprint(votes) != "[refuse]" {
		t.Errorf("the late offer got %v", votes)
	}
	b.is(accounts, "ann 300 0, bob 1000 0")
}

func TestAFailingFunctionHoldsUpOnlyItsOwnPair(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "IF call.lane = 1 THEN PERFORM FROM not_yet; END IF;")
	b.prefix("commit", "IF call.lane = 2 THEN PERFORM FROM not_yet; END IF;")
	b.connect()
	waits := b.send(payment(1, "ann", 1))
	b.send(payment(2, "ann", 20))("executed")
	b.send(payment(0, "bob", 300))("executed")
	b.becomes(accounts, "ann 1000 0, bob 1300 0")
	b.becomes(problems, "south/bank from north/bank lane 1 voting, south/bank from north/bank lane 2 applying")
	b.Eventually("doctor", "lane 1: voting: reserve failed on call 1", "lane 2: applying", "not_yet")
	b.exec("CREATE TABLE not_yet ()")
	waits("executed")
	b.becomes(accounts, "ann 1021 0, bob 1300 0")
	b.Eventually("doctor", "Found 0 problems")
}

func TestATellersOpenTransactionHoldsUpOnlyThePairsThatNeedItsRow(t *testing.T) {
	b := south(t)
	b.connect("--connections", "4")
	teller := b.begin("UPDATE bank.accounts SET cents = 0 WHERE name = 'ann'")
	var waits []func(string)
	for lane := range uint8(6) {
		waits = append(waits, b.send(payment(1+lane, "ann", -1)))
	}
	b.send(payment(0, "bob", 300))("executed")
	b.Must(teller.Commit(b.Ctx))
	for _, ends := range waits {
		ends("rolled_back refused no such account, or not enough money")
	}
	b.becomes(accounts, "ann 0 0, bob 1300 0")
}

func TestACallThatIsRefusedOrBreaksReserveLeavesNothingBehind(t *testing.T) {
	b := south(t)
	b.prefix("reserve", `UPDATE bank.accounts SET held = held + 1; PERFORM (call.payload ->> 'n')::integer;`)
	b.connect()
	for payload, want := range map[string]string{
		"\x00\xff": "a payment is", `{"amount": "\u0000"}`: "a payment is", `{"n": "x"}`: "the service failed",
		strings.Repeat("[", 200_000): "a payment is", "1e999999": "a payment is", "": "a payment is",
	} {
		b.send(client.Call{From: "bank", To: "south/bank", Payload: []byte(payload)})("rolled_back refused " + want)
	}
	b.becomes("SELECT count(*) FROM ferry.incoming", "0")
	b.is(accounts, "ann 1000 0, bob 1000 0")
	b.is(problems, "south/bank from north/bank lane 0 invalid call")
}

func TestALongCallEndsByItsCompletionOrItsDeadline(t *testing.T) {
	b := south(t)
	b.exec(`CREATE FUNCTION bank.hold(call ferry.incoming) RETURNS ferry.vote LANGUAGE sql AS $$
		UPDATE bank.accounts SET held = held - (call.payload ->> 'amount')::bigint WHERE name = 'ann';
		SELECT ferry.defer() $$`)
	b.prefix("reserve", "IF call.long THEN RETURN bank.hold(call); END IF;")
	p := b.connect()
	var ends []func(string)
	for _, amount := range []int{-1, -20, -300} {
		call := payment(0, "ann", amount)
		call.Long, call.Key, call.Timeout = true, fmt.Sprint(amount), time.Hour
		ends = append(ends, b.send(call))
	}
	b.send(payment(0, "bob", 5))("executed")
	b.becomes(accounts, "ann 1000 321, bob 1005 0")
	p.Kill()
	const complete = "SELECT ferry.complete(id, ferry.%s) FROM ferry.incoming WHERE index = %d"
	b.is(fmt.Sprintf(complete, `accept('"paid"')`, 2), "true")
	b.is(fmt.Sprintf(complete, `refuse('twice')`, 2), "false")
	b.is(fmt.Sprintf(complete, `refuse('no papers')`, 1), "true")
	b.connect()
	_, err := b.Client("north").Cancel(b.Ctx, "bank", "-300")
	b.Must(err)
	ends[0]("rolled_back refused no papers")
	ends[1](`executed "paid"`)
	ends[2]("rolled_back cancelled")
	b.becomes(accounts, "ann 980 0, bob 1005 0")

	call := payment(0, "ann", -7)
	call.Long, call.Timeout = true, time.Second
	b.send(call)("rolled_back expired")
	b.becomes("SELECT count(*) FROM ferry.incoming", "0")
	b.is(accounts, "ann 980 0, bob 1005 0")
}

func TestALongCallFromARowIsCompletedBeforeItIsKnownToBePending(t *testing.T) {
	b := south(t)
	north := open(b.Net, "north")
	north.prefix("reserve", "RETURN ferry.defer();")
	north.exec(`CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN PERFORM ferry.complete(NEW.id, ferry.accept('7')); RETURN NULL; END $$;
		CREATE TRIGGER hurry AFTER INSERT ON ferry.incoming FOR EACH ROW EXECUTE FUNCTION hurry()`)
	north.connect()
	b.connect()
	b.exec("INSERT INTO ferry.calls (destination, long) VALUES ('north/bank', true)")
	b.becomes("SELECT outcome, result FROM ferry.calls", "executed 7")
}

func TestCopiesShareThePairsAndAPausedOneIsFenced(t *testing.T) {
	b := south(t)
	b.exec("CREATE TABLE served (copy text DEFAULT current_setting('application_name'), step text)")
	b.prefix("commit", "INSERT INTO served (step) VALUES ('commit');")
	b.prefix("reserve", "INSERT INTO served (step) VALUES ('reserve');")
	b.prefix("settle", "INSERT INTO served (step) VALUES ('settle');")
	b.connect()
	old := b.show("SELECT id FROM ferry.copies")
	b.start("copy1")
	rounds := 0
	round := func() {
		rounds++
		b.exec("SELECT bank.pay('ann', 'north/echo', '', 1, lane) FROM generate_series(0, 3) lane")
		for lane := range uint8(4) {
			b.send(payment(lane, "bob", 1))("executed")
		}
		b.becomes(accounts, fmt.Sprintf("ann %d 0, bob %d 0", 1000-4*rounds, 1000+4*rounds))
	}
	b.Until("both copies do each kind of work", func() bool {
		round()
		return b.show("SELECT count(DISTINCT copy) > 1 FROM served GROUP BY step") == "true, true, true"
	})
	b.Pause(b.Process("south.copy0"))
	round()
	b.becomes(fmt.Sprintf("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'ferry %s'", old), "0")
	b.is(fmt.Sprintf("CALL ferry.apply('%s', '', 0, NULL, NULL)", old), "fenced")
	b.Must(b.Process("south.copy0").Signal(syscall.SIGCONT))
	b.becomes("SELECT count(*) FROM ferry.copies", "2")
	round()
}

func TestAConnectorDoesNotGuessWhatAnEarlierWorkerHasApplied(t *testing.T) {
	b := south(t)
	p := b.connect()
	b.send(payment(0, "ann", 1))("executed")
	b.send(payment(0, "ann", 20))("executed")
	p.Kill()
	page, err := b.Client("south").ListCalls(b.Ctx, &ferryv1.ListCallsRequest{Service: "bank", Incoming: true})
	b.Must(err)

	fresh := open(b.Net, "south")
	fresh.exec("INSERT INTO bank.accounts VALUES ('ann', 1001)")
	for schema, want := range map[string]string{"bank": "give --from-block", "public": "reserve, commit, release"} {
		fresh.refusesToStart(want, "--serve", schema)
	}
	fresh.connect("--from-block", fmt.Sprint(page.Calls[1].Height))
	fresh.becomes(accounts, "ann 1021 0")
}

func TestABacklogIsVotedOnInLongRuns(t *testing.T) {
	const calls = 300
	b := south(t)
	b.exec("CREATE TABLE runs (offers int)")
	definition := b.show("SELECT pg_get_functiondef('ferry.vote_on'::regproc)")
	b.exec(strings.Replace(definition, "BEGIN", "BEGIN INSERT INTO runs VALUES (cardinality(indexes));", 1))
	b.Must(b.connect().Stop())
	sender := b.Client("north").NewSender()
	for range calls {
		_, err := sender.Send(b.Ctx, payment(0, "ann", 1))
		b.Must(err)
	}
	destination := b.Client("south")
	b.Until("the calls have arrived", func() bool {
		pairs, err := destination.Pairs(b.Ctx, &ferryv1.Pair{From: "north/bank", To: "south/bank"})
		return err == nil && pairs[0].GetReceived() == calls
	})
	b.connect()
	b.becomes(accounts, "ann 1300 0, bob 1000 0")
	b.is("SELECT max(offers) > 64 FROM runs", "true")
}

func TestACompletionThatIsTooLargeForItsCallerHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	north := ledger("north")
	north.Terms.PayloadBytes = 4096
	b := open(testnet.Start(t, north, ledger("south")), "south")
	b.exec("INSERT INTO bank.accounts VALUES ('ann', 1000)")
	b.prefix("reserve", "RETURN ferry.defer();")
	b.connect()
	call := payment(0, "ann", 5)
	call.Long, call.Timeout = true, time.Hour
	large, small := b.send(call), b.send(call)
	b.becomes("SELECT count(*) FROM ferry.incoming", "2")
	const complete = "SELECT ferry.complete(id, ferry.accept(%s)) FROM ferry.incoming WHERE index = %d"
	b.is(fmt.Sprintf(complete, "to_jsonb(repeat('x', 5000))", 1), "true")
	b.is(fmt.Sprintf(complete, "'7'", 2), "true")
	small("executed 7")
	large("rolled_back refused result_too_large")
	b.becomes(accounts, "ann 1005 0")
}
