package postgres_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/jackc/pgx/v5"

	"tidewater.example/ferry/internal/connect/postgres"
	"tidewater.example/ferry/internal/testkit/pgtest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// releasedSteps is the digest of the six steps that 3cac4e4d ran.
const releasedSteps = "50d1295bcb61152996c1dc1e62bc7300ca44fb05f9a2526b31f5a5cca41c28c1"

func (b *bank) installReleasedSchema(database string) {
	names, err := filepath.Glob("schema/0[1-6]*.sql")
	b.Must(err)
	released, digest := fstest.MapFS{}, sha256.New()
	for _, name := range names {
		released[name] = &fstest.MapFile{Data: []byte(readFile(b, name))}
		digest.Write(released[name].Data)
	}
	if fmt.Sprintf("%x", digest.Sum(nil)) != releasedSteps {
		b.Fatal("a step that was released has changed")
	}
	conn, err := pgx.Connect(b.Ctx, database)
	b.Must(err)
	defer conn.Close(b.Ctx)
	b.Must(postgres.InstallSteps(b.Ctx, conn, released))
}

func TestTheReleasedSchemaIsMendedWithWorkInEveryQueue(t *testing.T) {
	t.Parallel()
	b := &bank{Net: testnet.Start(t, ledger("north"), ledger("south")), name: "south"}
	b.use(pgtest.New(t, "wal_level=logical"))
	b.installReleasedSchema(b.server.Database())
	b.exec(readFile(t, "../../../examples/postgres/bank.sql"))
	b.exec(`INSERT INTO bank.accounts VALUES ('ann', 1000, 0), ('bob', 1000, 7);
		INSERT INTO bank.peers VALUES ('north/echo');
		SELECT ferry.enlist('old', 'south/bank', 'bank');
		INSERT INTO ferry.cursors
		VALUES ('south/bank', 'outcomes', 1, 0, ''), ('south/bank', 'verdicts', 999999, 0, '');
		SELECT bank.pay('ann', 'north/echo', '', 300);
		SELECT ferry.report('south/bank from west/bank lane 0', 'invalid call', repeat('9', 1000000));
		INSERT INTO ferry.incoming VALUES ('south/bank from east/bank lane 0 #1', 'east/bank', 'south/bank', 0, 1,
			'{"account": "bob", "amount": -7}', '', false, NULL, NULL, 'accept', NULL, NULL, false, NULL);
		SELECT ferry.enqueue(ARRAY(SELECT ROW('south/bank from east/bank lane 0', n, n, NULL, 'executed', NULL, NULL,
			'{"account": "bob", "amount": -7}', NULL, false, NULL, NULL)::ferry.inbox FROM generate_series(1, 2) n))`)
	b.exec(insert("old") + insert("cancelled") + "UPDATE ferry.calls SET cancel = true WHERE key = 'cancelled'")
	b.exec(fmt.Sprintf(`SET LOCAL session_replication_role = replica;
		INSERT INTO ferry.calls (source, key, destination, index, outcome, result, result_bytes) VALUES
			('south/bank', 'loaded', 'west/bank', NULL, NULL, NULL, NULL),
			('south/bank', 'swollen', 'west/bank', 9, 'executed', '%s', '%[1]s');
		CREATE PUBLICATION changes FOR ALL TABLES`, swollen))

	b.start("copy0", "--from-block", "1")
	b.becomes("SELECT steps > 6 FROM ferry.version", "true")
	b.exec(insert("new"))
	b.send(payment(0, "bob", 100))("executed")
	b.becomes(accounts, "ann 700 0, bob 1086 0")
	b.becomes("SELECT key, index, outcome, result FROM ferry.calls WHERE length(key) < 10 ORDER BY 1",
		"cancelled <nil> not_saved <nil>, loaded <nil> <nil> <nil>, new 3 executed <nil>, old 2 executed <nil>, "+
			"swollen 9 executed <nil>")
	b.becomes("SELECT kind, left(message, 11), length(message) <= 1000 FROM ferry.problems ORDER BY 1",
		"guess call 2 was  true, invalid call 99999999999 true, invalid row call loaded true")
	b.is("SELECT index, taken_as_long FROM ferry.guesses", "2 false")
	b.becomes("SELECT count(*) FROM ferry.outbox", "0")
}

func TestAnUpgradeByTheSuperuserLeavesTheSchemaToItsOwner(t *testing.T) {
	t.Parallel()
	b := &bank{Net: testnet.Start(t, ledger("north"), ledger("south")), name: "south"}
	b.use(pgtest.New(t))
	b.exec("CREATE ROLE books LOGIN; GRANT CREATE ON DATABASE postgres TO books")
	asOwner := b.server.Database() + " user=books"
	b.installReleasedSchema(asOwner)
	b.restored()
	b.is(`SELECT relowner::regrole::text FROM pg_class WHERE relnamespace = 'ferry'::regnamespace
		UNION SELECT proowner::regrole::text FROM pg_proc WHERE pronamespace = 'ferry'::regnamespace`, "books")
	b.connect("--database", asOwner, "--serve", "")
	b.exec(insert("a"))
	b.becomes(order, "a")
}
