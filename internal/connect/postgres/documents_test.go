package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func (b *bank) upload(content string) string {
	attachment, err := b.Client(b.name).Upload(b.Ctx,
		client.Document{Service: "bank", Content: strings.NewReader(content)})
	b.Must(err)
	return attachment.Id
}

func TestRowsNameDocumentsOfCallsResultsAndLegs(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, ledger("north"), ledger("south"), ledger("east"))
	north, south, east := open(n, "north"), open(n, "south"), open(n, "east")
	north.exec("DROP TRIGGER settle ON ferry.calls")
	south.exec("INSERT INTO bank.accounts VALUES ('bob', 1000); CREATE TABLE seen (index bigint, attachments jsonb)")
	east.exec("INSERT INTO bank.accounts VALUES ('eve', 0)")
	invoice, receipt := north.upload("invoice"), south.upload("receipt!")
	south.prefix("reserve", `INSERT INTO seen VALUES (call.index, call.attachments);
		IF call.long AND call.deal IS NULL THEN RETURN ferry.defer();
		ELSIF call.deal IS NULL THEN RETURN ferry.attach(ferry.accept('1'), '`+receipt+`'); END IF;`)
	north.connect()
	east.connect()
	south.connect().Kill()
	behind := south.server.Backup()
	south.connect("--reads-attachments", "--database",
		fmt.Sprintf("host=%s,%s user=ferry dbname=postgres", south.server.Dir, behind.Dir))
	call := func(key, id string, long bool) string {
		return fmt.Sprintf(`INSERT INTO ferry.calls (key, destination, payload, attachments, long)
			VALUES ('%s', 'south/bank', '{"account": "bob", "amount": 0}', '{%s}', %t);`, key, id, long)
	}
	const ended = "SELECT outcome, reason, detail, result_attachments -> 0 ->> 'id' FROM ferry.calls WHERE key = "
	const seen = "SELECT attachments -> 0 ->> 'id', attachments -> 0 ->> 'size' FROM seen WHERE index = 1"

	north.exec(call("a", invoice, false))
	north.becomes(ended+"'a'", "executed <nil> <nil> "+receipt)
	south.becomes("SELECT count(*)::text FROM ferry.incoming", "0")
	south.is(seen, invoice+" 7")
	south.server.Kill()
	behind.Start()
	south.use(behind)
	south.becomes(seen, invoice+" 7")
	south.becomes(problems, "")

	for _, c := range []struct{ key, id, want string }{
		{"b", receipt, "executed <nil> <nil> " + receipt},
		{"c", invoice[1:] + "0", "rolled_back refused no_document <nil>"},
	} {
		north.exec(call(c.key, invoice, true))
		south.becomes("SELECT count(*)::text FROM ferry.incoming WHERE pending AND completion IS NULL", "1")
		south.exec("SELECT ferry.complete(id, ferry.attach(ferry.accept(), $1)) FROM ferry.incoming", c.id)
		north.becomes(ended+"'"+c.key+"'", c.want)
	}

	south.exec("TRUNCATE seen")
	north.exec(strings.Replace(deal("d", "eve", 300), `"lane": 3`, `"lane": 3, "attachments": ["`+invoice+`"]`, 1))
	north.becomes(ended+"'d'", "executed <nil> <nil> <nil>")
	south.is(seen, invoice+" 7")

	north.exec(call("e", strings.Repeat("0", 64), false))
	north.becomes("SELECT outcome, reason FROM ferry.calls WHERE key = 'e'", "not_saved not_found")
	north.is(call("f", "invoice.pdf", false), "64_hexadecimal_digits")
	north.is(strings.Replace(deal("f", "eve", 1), `"lane": 3`, `"attachments": "`+invoice+`"`, 1), "an array of 16 IDs")
	north.is("UPDATE ferry.calls SET attachments = NULL", "cannot be changed")
	north.is("UPDATE ferry.calls SET result_attachments = NULL", "only the connector")
}

// The first completion has documents, which the ledger takes from no leg. The second lists one twice.
func TestACompletionThatTheLedgerRefusesHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, ledger("north"), ledger("south"), ledger("east"))
	b, east := open(n, "south"), open(n, "east")
	for _, leg := range []*bank{b, east} {
		leg.prefix("reserve", "RETURN ferry.defer();")
		leg.connect()
	}
	paper, call := b.upload("receipt"), payment(0, "bob", 1)
	leg := client.Leg{To: call.To, Payload: call.Payload}
	b.send(client.Call{From: "bank", Legs: []client.Leg{leg, {To: "east/bank"}}})
	b.becomes("SELECT count(*) FROM ferry.incoming WHERE pending", "1")
	b.exec("SELECT ferry.complete(id, ferry.attach(ferry.accept(), $1)) FROM ferry.incoming", paper)
	b.becomes(problems, "south/bank from north/bank lane 0 sending")
	call.Long = true
	ends := b.send(call)
	b.becomes("SELECT pending FROM ferry.incoming WHERE index = 2", "true")
	b.exec("SELECT ferry.complete(id, ferry.attach(ferry.accept(), $1, $1)) FROM ferry.incoming WHERE index = 2", paper)
	ends("executed")
}
