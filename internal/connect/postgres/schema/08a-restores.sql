-- Nothing leaves for the ledger before its cause is durable here. So a call with no row, or a verdict with no
-- reservation or completion, proves that the database was put back. Each copy looks for such proof when it connects.
-- See journal/known-restores.md.

-- The whole database replays while this has a row. Proofs are never merged, so the end of a replay deletes none that
-- it has not seen.
CREATE TABLE ferry.restores (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  proof text NOT NULL,
  found_at timestamptz NOT NULL DEFAULT now()
);

CREATE FUNCTION ferry.is_replaying() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.restores);
END $$;

-- A service has a row here once a copy has compared the database with its ledger. That holds for the other services
-- until the server restarts, or the database is cloned or moved. A copy that connects makes its own check all the same.
CREATE UNLOGGED TABLE ferry.checks (
  service text COLLATE "C" PRIMARY KEY,
  -- The inbox has had all the service's events up to this block.
  taken bigint NOT NULL,
  -- An earlier database can have applied no event after this block.
  horizon bigint NOT NULL,
  server_start timestamptz NOT NULL DEFAULT pg_postmaster_start_time(),
  database oid NOT NULL,
  renewed_at timestamptz NOT NULL DEFAULT now()
);
ALTER TABLE ferry.copies ADD checked boolean NOT NULL DEFAULT false;

-- This has every service, with nulls if it has no check that holds.
CREATE VIEW ferry.service_checks AS
SELECT s.name AS service, c.taken, c.horizon, c.renewed_at FROM ferry.services s
LEFT JOIN ferry.checks c ON c.service = s.name AND c.server_start = pg_postmaster_start_time()
  AND c.database = (SELECT oid FROM pg_database WHERE datname = current_database());

CREATE FUNCTION ferry.note_check(copy text, service text, taken bigint, horizon bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  UPDATE ferry.copies SET checked = true WHERE id = copy AND NOT checked;
  INSERT INTO ferry.checks (service, taken, horizon, database)
  SELECT service, taken, horizon, oid FROM pg_database WHERE datname = current_database()
  ON CONFLICT ON CONSTRAINT checks_pkey DO UPDATE SET taken = excluded.taken, horizon = excluded.horizon,
    server_start = excluded.server_start, database = excluded.database, renewed_at = excluded.renewed_at;
END $$;

-- Whatever voids a check also fences the copy, apart from a new service, which the copy cannot expect sooner than it
-- comes. So a short run of transactions asks this once.
CREATE FUNCTION ferry.is_checked(copy text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.copies WHERE id = copy AND checked)
    AND NOT EXISTS (SELECT FROM ferry.service_checks WHERE taken IS NULL);
END $$;

-- This says why a copy may reserve no call and make no new one, or gives NULL. It is empty while a check is only young.
CREATE FUNCTION ferry.hold(copy text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT ferry.is_checked(copy) THEN
    RETURN coalesce((
      SELECT format('the connector of %s has not checked whether the database was restored: it must run, with its '
        || 'ledger in reach and making blocks, unless you delete that service from ferry.services',
        coalesce((SELECT min(s.service) FROM ferry.service_checks s WHERE taken IS NULL), c.service))
      FROM ferry.copies c WHERE id = copy AND began_at < now() - interval '15 seconds'), '');
  END IF;
  RETURN (SELECT format('nothing new begins until what the database lost is replayed (%s)', proof)
    FROM ferry.restores ORDER BY id LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION ferry.move_in() RETURNS void LANGUAGE sql AS $$
  DELETE FROM ferry.copies;
  DELETE FROM ferry.checks;
  DELETE FROM ferry.home;
  INSERT INTO ferry.home
  SELECT system_identifier, 'ferry.home'::regclass, pg_current_xact_id()::xid::text::bigint FROM pg_control_system();
$$;

-- Every transaction asks this, so it leaves out the cluster's identifier, for which PostgreSQL reads a file. A copy has
-- checked that before it enlisted, and the server has not restarted since.
CREATE OR REPLACE FUNCTION ferry.fence(copy text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM ferry.copies WHERE id = copy AND server_start = pg_postmaster_start_time()
    AND (SELECT bool_and(h.relation = h.tableoid AND h.writer = h.xmin::text::bigint) FROM ferry.home h)) THEN
    RAISE SQLSTATE 'FR001' USING MESSAGE = 'this copy of the connector has been fenced';
  END IF;
END $$;

-- pg_repack would write this row anew, as a restore does. It leaves a table alone that has no key.
ALTER TABLE ferry.home REPLICA IDENTITY FULL, DROP CONSTRAINT home_pkey;

-- A handler's call never has a row.
CREATE FUNCTION ferry.lacks_row(service text, key text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN left(key, 1) NOT IN ('', '~')
    AND NOT EXISTS (SELECT FROM ferry.calls c WHERE c.source = service AND c.key = lacks_row.key);
END $$;

CREATE OR REPLACE FUNCTION ferry.rowless(service text, keys text[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT k FROM unnest(keys) k WHERE ferry.lacks_row(service, k));
END $$;

-- A check found these calls open, while no row had their index. A later check may begin beyond them.
ALTER TABLE ferry.lost_rows RENAME TO open_calls;

-- The lost keys are those that were still open after they were seen to have no row.
CREATE FUNCTION ferry.note_open_calls(copy text, service text, open text[], lost text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  INSERT INTO ferry.open_calls SELECT service, k FROM unnest(open) k
  WHERE NOT EXISTS (SELECT FROM ferry.calls WHERE source = service AND key = k AND index IS NOT NULL)
  ORDER BY k COLLATE "C" ON CONFLICT DO NOTHING;
  INSERT INTO ferry.restores (proof)
  SELECT format('call %s of %s has no row', k, service) FROM unnest(lost) k WHERE k <> '' LIMIT 1;
END $$;

-- A cause is what was durable before the event could happen: a reservation, a completion or a row.
CREATE OR REPLACE FUNCTION ferry.lacks_cause(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF e.key IS NOT NULL AND NOT e.late THEN
    RETURN ferry.lacks_row(split_part(e.pair, ' ', 1), e.key);
  ELSIF e.key IS NULL AND e.late AND (e.verdict = 'executed' OR e.reason = 'refused' AND e.deal_id IS NULL) THEN
    RETURN NOT EXISTS (
      SELECT FROM ferry.incoming WHERE id = e.pair || ' #' || e.index AND (vote = 'accept' OR completion IS NOT NULL));
  END IF;
  RETURN ferry.lacks_reservation(e);
END $$;

-- A leg that is reserved again is shown its deal's terms again.
ALTER TABLE ferry.inbox ADD deal_terms bytea, ADD attachments jsonb;

-- The lock on a pair's row makes its ordinals commit in order.
CREATE OR REPLACE FUNCTION ferry.enqueue(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.pairs AS p (pair, decided, queued)
  SELECT pair, coalesce(max(index), 0), count(*) FROM unnest(events) GROUP BY pair
  ON CONFLICT (pair) DO UPDATE SET decided = greatest(p.decided, excluded.decided), queued = p.queued + excluded.queued;
  WITH entered AS (
    INSERT INTO ferry.inbox
    SELECT e.pair, (SELECT queued FROM ferry.pairs p WHERE p.pair = e.pair) + 1
        - row_number() OVER (PARTITION BY e.pair ORDER BY e.ordinal DESC),
      index, key, verdict, reason, detail, payload, result, late, deal_id, now(), height, position,
      ferry.lacks_cause(e), long, deal_terms, attachments
    FROM unnest(events) e RETURNING pair, index, lost)
  INSERT INTO ferry.restores (proof)
  SELECT format('the ledger is ahead on call %s of %s', index, pair) FROM entered WHERE lost LIMIT 1;
END $$;

INSERT INTO ferry.restores (proof) SELECT 'the release before had not finished its replay'
WHERE EXISTS (SELECT FROM ferry.inbox e WHERE lost OR ferry.lacks_cause(e))
  OR EXISTS (SELECT FROM ferry.open_calls WHERE ferry.lacks_row(source, key));

-- Every copy gets every event, and the first to come stores it. A batch has all that lies between two cursors.
DROP FUNCTION ferry.take;
CREATE FUNCTION ferry.take(
  copy text, since_height bigint, since_position bigint, next ferry.cursors, heights bigint[], positions bigint[],
  pairs text[], indexes bigint[], keys text[], verdicts text[], reasons text[], details text[], payloads bytea[],
  results bytea[], lates boolean[], deal_ids text[], longs boolean[], deal_terms bytea[], documents text[]
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored ferry.cursors;
BEGIN
  PERFORM ferry.fence(copy);
  SELECT * INTO STRICT stored FROM ferry.cursors WHERE service = next.service AND stream = next.stream FOR UPDATE;
  IF (stored.height, stored.position) < (since_height, since_position) THEN
    RAISE SQLSTATE 'FR001' USING MESSAGE = format('the database has gone back to block %s', stored.height);
  ELSIF (next.height, next.position) > (stored.height, stored.position) THEN
    PERFORM ferry.enqueue(ARRAY(
      SELECT ROW(pair, n, index, nullif(key, ''), verdict, nullif(reason, ''), nullif(detail, ''), payload, result,
        late, nullif(deal_id, ''), NULL, height, position, NULL, long, nullif(terms, ''),
        nullif(attached, '')::jsonb)::ferry.inbox
      FROM unnest(heights, positions, pairs, indexes, keys, verdicts, reasons, details, payloads, results, lates,
        deal_ids, longs, deal_terms, documents) WITH ORDINALITY
        e (height, position, pair, index, key, verdict, reason, detail, payload, result, late, deal_id, long, terms,
          attached, n)
      WHERE (e.height, e.position) >= (stored.height, stored.position)));
    UPDATE ferry.cursors SET height = next.height, position = next.position, mark = next.mark
    WHERE service = next.service AND stream = next.stream;
  END IF;
END $$;
