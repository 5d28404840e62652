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

// releasedSteps has the digests of the six steps that 3cac4e4d ran, the seven of 56d5d291 and the eight of d3d813ff.
var releasedSteps = map[int]string{
	6: "50d1295bcb61152996c1dc1e62bc7300ca44fb05f9a2526b31f5a5cca41c28c1",
	7: "3c829e607c6627ec806d5204ffb57aac9e3f4149752659aff51a3d3590f611b9",
	8: "ce94b8df3238ea7d055b957dd7494eca724633391147e51466d85123553c3e96",
}

func (b *bank) installReleasedSchema(database string, steps int) {
	names, err := filepath.Glob(fmt.Sprintf("schema/0[1-%d]*.sql", steps))
	b.Must(err)
	released, digest := fstest.MapFS{}, sha256.New()
	for _, name := range names {
		released[name] = &fstest.MapFile{Data: []byte(readFile(b, name))}
		digest.Write(released[name].Data)
	}
	if fmt.Sprintf("%x", digest.Sum(nil)) != releasedSteps[steps] {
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
	b.installReleasedSchema(b.server.Database(), 6)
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

// The release before has taken a verdict whose reservation is lost, and a new call asks for the same money.
func TestAnUpgradeInTheMiddleOfAReplayFinishesItFirst(t *testing.T) {
	t.Parallel()
	for _, steps := range []int{7, 8} {
		t.Run(fmt.Sprint(steps), func(t *testing.T) { upgradeInAReplay(t, steps) })
	}
}

func upgradeInAReplay(t *testing.T, steps int) {
	t.Parallel()
	plan := ledger("south")
	plan.Rules = testnet.LastRules
	b := &bank{Net: testnet.Start(t, ledger("north"), plan), name: "south"}
	b.use(pgtest.New(t))
	b.installReleasedSchema(b.server.Database(), steps)
	b.exec(readFile(t, "../../../examples/postgres/bank.sql"))
	b.exec(`CREATE TABLE broken (); INSERT INTO broken DEFAULT VALUES;
		INSERT INTO bank.accounts VALUES ('ann', 1000, 0), ('bob', 1000, 0);
		INSERT INTO bank.peers VALUES ('north/echo');
		SELECT ferry.enlist('old', 'south/bank', 'bank');
		INSERT INTO ferry.cursors VALUES ('south/bank', 'outcomes', 1, 0, ''), ('south/bank', 'verdicts', 1, 0, '');
		INSERT INTO ferry.explained
		SELECT * FROM jsonb_populate_record(NULL::ferry.explained,
			'{"pair": "south/bank to north/echo lane 0", "surveyed": 0, "checked": 0}');
		SELECT bank.pay('bob', 'north/echo', '', 300);
		SELECT ferry.enqueue(ARRAY[jsonb_populate_record(NULL::ferry.inbox, jsonb_build_object(
			'pair', 'south/bank from east/bank lane 0', 'ordinal', 1, 'index', 1, 'verdict', 'executed', 'late', false,
			'height', 1, 'position', 0, 'long', false, 'payload', '{"account": "ann", "amount": -1000}'::bytea))])`)
	b.prefix("reserve", "IF call.source = 'east/bank' AND EXISTS (TABLE broken) THEN RAISE lock_not_available; END IF;")
	ends := b.send(payment(0, "ann", -1000))
	b.connect()
	b.keepsFailing("south/bank from east/bank lane 0")
	b.is("SELECT count(index) FROM ferry.calls", "0")
	b.exec("DELETE FROM broken")
	ends(uncovered)
	b.becomes(accounts, "ann 0 0, bob 700 0")
	b.becomes(problems, "")
}

func TestAnUpgradeByTheSuperuserLeavesTheSchemaToItsOwner(t *testing.T) {
	t.Parallel()
	b := &bank{Net: testnet.Start(t, ledger("north"), ledger("south")), name: "south"}
	b.use(pgtest.New(t))
	b.exec("CREATE ROLE books LOGIN; GRANT CREATE ON DATABASE postgres TO books")
	asOwner := b.server.Database() + " user=books"
	b.installReleasedSchema(asOwner, 6)
	b.restored()
	b.is(`SELECT relowner::regrole::text FROM pg_class WHERE relnamespace = 'ferry'::regnamespace
		UNION SELECT proowner::regrole::text FROM pg_proc WHERE pronamespace = 'ferry'::regnamespace`, "books")
	b.connect("--database", asOwner, "--serve", "")
	b.exec(insert("a"))
	b.becomes(order, "a")
}
