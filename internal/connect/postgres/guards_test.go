package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
)

func (b *bank) fails(statements, code string) {
	b.Helper()
	if _, err := b.db.Exec(b.Ctx, statements); !hasCode(err, code) {
		b.Errorf("%s\ngave %v, want the code %s", statements, err, code)
	}
}

// swollen is 11 KB of JSON that jsonb would print as 157 MB.
var swollen = "[" + strings.Repeat("1e131071,", 1200) + "0]"

func TestOnlyTheConnectorSaysWhatBecameOfACall(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("SELECT bank.pay('ann', 'north/echo', '', 100), bank.pay('ann', 'north/bank', '', 300)")
	b.becomes(accounts, "ann 900 300, bob 1000 0")
	for _, change := range []string{"outcome = 'rolled_back'", "outcome = outcome", "index = 9", "result = '1'"} {
		b.fails("UPDATE ferry.calls SET "+change, "23001")
	}
	b.exec("CREATE ROLE app; GRANT USAGE ON SCHEMA ferry TO app; GRANT ALL ON ferry.calls TO app")
	b.fails("SET LOCAL ROLE app; SET LOCAL ferry.permit = 'on'; UPDATE ferry.calls SET index = 9 WHERE outcome IS NULL",
		"23001")
}

func TestNoOtherTableBorrowsTheConnectorsRights(t *testing.T) {
	b := south(t)
	b.connect()
	b.exec("CREATE ROLE app; GRANT USAGE ON SCHEMA ferry TO app; GRANT INSERT, SELECT ON ferry.calls TO app")
	b.is(`SELECT proname FROM pg_proc WHERE pronamespace = 'ferry'::regnamespace AND prosecdef
		AND has_function_privilege('app', oid, 'EXECUTE')`, "")
	// Such a trigger may be older than the revocation.
	for _, function := range []string{"check_call()", "post('call')"} {
		b.fails(`CREATE TEMP TABLE mine (LIKE ferry.calls INCLUDING DEFAULTS);
			CREATE TRIGGER borrow BEFORE INSERT ON mine FOR EACH ROW EXECUTE FUNCTION ferry.`+function+`;
			INSERT INTO mine (source, destination) VALUES ('south/bank', 'north/echo')`, "42501")
	}
}

func TestWhatAPeerSendsDoesNotSwellInTheDatabase(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "RAISE 'bad: %', call.bytes;")
	b.connect()
	b.exec(`INSERT INTO ferry.calls (key, destination, bytes) VALUES ('large', 'north/echo', $1),
		('small', 'north/echo', '[0e-16000]'), ('sound', 'north/echo', '{"id": "3e999999", "most": 1.7e308}')`,
		[]byte(swollen))
	b.becomes(unended, "0")
	b.is("SELECT key, result IS NULL, result_bytes = bytes FROM ferry.calls ORDER BY 1",
		"large true true, small true true, sound false true")
	b.send(client.Call{From: "bank", To: "south/bank", Payload: []byte(swollen)})("rolled_back refused")
	b.is("SELECT length(message) FROM ferry.problems", "1000")
}

func TestNoSettingOrRoleOutlastsTheFunctionThatTookIt(t *testing.T) {
	b := south(t)
	b.exec(`CREATE ROLE teller; GRANT USAGE ON SCHEMA bank, ferry TO teller;
		GRANT ALL ON ALL TABLES IN SCHEMA bank TO teller;
		CREATE TABLE public.seen (session text DEFAULT concat_ws(' ', current_user, current_setting('search_path'),
			current_setting('statement_timeout'), nullif(current_setting('app.tenant', true), '')))`)
	for function, role := range map[string]string{
		"reserve": "LOCAL ROLE", "commit": "ROLE", "settle": "SESSION AUTHORIZATION",
	} {
		b.prefix(function, fmt.Sprintf(`INSERT INTO public.seen DEFAULT VALUES;
			SET search_path = other; SET statement_timeout = 0; SET app.tenant = 7; SET %s teller;`, role))
	}
	b.connect("--connections", "1")
	for range 2 {
		b.exec("SELECT bank.pay('ann', 'north/echo', '', 1)")
		b.send(payment(0, "bob", 20))("executed")
	}
	b.becomes(accounts, "ann 998 0, bob 1040 0")
	b.is("SELECT session, count(*) FROM seen GROUP BY 1", `ferry bank, "$user", public 30s 6`)
}

func TestAnExceptionOfReservesOwnRefusesTheCallWhateverItsCode(t *testing.T) {
	b := south(t)
	b.prefix("reserve", "RAISE 'blocked' USING ERRCODE = call.payload ->> 'account';")
	b.connect()
	for _, code := range []string{"BK001", "42501", "P0004"} {
		b.send(payment(0, code, 1))("rolled_back refused the service failed")
	}
	b.send(payment(1, "40001", 1))
	b.becomes("SELECT kind FROM ferry.problems WHERE pair LIKE '% 1'", "voting")
}

func TestTheExampleDealsOnlyWithBanks(t *testing.T) {
	b := south(t)
	b.exec("DELETE FROM bank.peers WHERE service = 'north/echo'")
	b.connect()
	b.fails("SELECT bank.pay('ann', 'north/echo', '', -5000)", "23503")
	call := payment(0, "bob", 7000)
	call.From = "echo"
	b.send(call)("rolled_back refused")
}

func TestACallIsNotReservedAfterALaterOneOfItsPair(t *testing.T) {
	b := south(t)
	b.exec(`INSERT INTO ferry.incoming (id, source, destination, lane, index, long, vote, pending)
		VALUES ('south/bank from north/bank lane 0 #2', 'north/bank', 'south/bank', 0, 2, false, 'accept', false)`)
	b.connect()
	b.send(payment(0, "bob", 1))("rolled_back refused a later call")
	b.send(payment(0, "bob", 1))("executed")
}
