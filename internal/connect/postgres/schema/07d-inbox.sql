-- Verdicts and outcomes enter the inbox with their stream's cursor.

-- An event from a stream has its place in the ledger. It is lost if it came while the database lacked its cause.
-- A verdict that executes a call at once says whether that was long, if the ledger knows.
ALTER TABLE ferry.inbox ADD height bigint, ADD position bigint, ADD lost boolean NOT NULL DEFAULT false, ADD long boolean;

-- This is the first block whose events the stream has brought, if that is known.
ALTER TABLE ferry.cursors ADD began bigint;

CREATE FUNCTION ferry.lacks_reservation(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN e.key IS NULL AND e.verdict <> 'rolled_back'
    AND NOT EXISTS (SELECT FROM ferry.incoming WHERE id = e.pair || ' #' || e.index AND vote <> 'refuse');
END $$;
UPDATE ferry.inbox e SET lost = true WHERE ferry.lacks_reservation(e);

-- Code may choose any key but a handler's, and the random default of the app's own transactions.
CREATE FUNCTION ferry.code_may_make(key text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT left(key, 1) NOT IN ('', '~') AND NOT (octet_length(key) = 44 AND key ~ '^[0-9a-f]{11}-[0-9a-f]+$') $$;

-- A cause is what was durable before the event could happen: a reservation, a completion or a row that code made.
CREATE FUNCTION ferry.lacks_cause(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF ferry.code_may_make(e.key) AND NOT e.late THEN
    RETURN NOT EXISTS (SELECT FROM ferry.calls WHERE source = split_part(e.pair, ' ', 1) AND key = e.key);
  ELSIF e.key IS NULL AND e.late AND (e.verdict = 'executed' OR e.reason = 'refused' AND e.deal_id IS NULL) THEN
    RETURN NOT EXISTS (
      SELECT FROM ferry.incoming WHERE id = e.pair || ' #' || e.index AND (vote = 'accept' OR completion IS NOT NULL));
  END IF;
  RETURN ferry.lacks_reservation(e);
END $$;

-- The lock on a pair's row makes its ordinals commit in order.
CREATE OR REPLACE FUNCTION ferry.enqueue(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.pairs AS p (pair, decided, queued)
  SELECT pair, coalesce(max(index), 0), count(*) FROM unnest(events) GROUP BY pair
  ON CONFLICT (pair) DO UPDATE SET decided = greatest(p.decided, excluded.decided), queued = p.queued + excluded.queued;
  INSERT INTO ferry.inbox
  SELECT e.pair, (SELECT queued FROM ferry.pairs p WHERE p.pair = e.pair) + 1
      - row_number() OVER (PARTITION BY e.pair ORDER BY e.ordinal DESC),
    index, key, verdict, reason, detail, payload, result, late, deal_id, now(), height, position,
    ferry.lacks_cause(e), long
  FROM unnest(events) e;
END $$;

-- Every copy gets every event, and the first to come stores it. A batch has all that lies between two cursors.
DROP FUNCTION ferry.take;
CREATE FUNCTION ferry.take(
  copy text, since_height bigint, since_position bigint, next ferry.cursors, heights bigint[], positions bigint[],
  pairs text[], indexes bigint[], keys text[], verdicts text[], reasons text[], details text[], payloads bytea[],
  results bytea[], lates boolean[], deal_ids text[], longs boolean[], catching_up boolean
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
        late, nullif(deal_id, ''), NULL, height, position, NULL, long)::ferry.inbox
      FROM unnest(heights, positions, pairs, indexes, keys, verdicts, reasons, details, payloads, results, lates,
        deal_ids, longs) WITH ORDINALITY
        e (height, position, pair, index, key, verdict, reason, detail, payload, result, late, deal_id, long, n)
      WHERE (e.height, e.position) >= (stored.height, stored.position)));
    IF catching_up THEN
      PERFORM ferry.note_lost_rows(copy, next.service, ARRAY(
        SELECT key FROM unnest(heights, positions, keys) e (height, position, key)
        WHERE (e.height, e.position) >= (stored.height, stored.position)));
    END IF;
    UPDATE ferry.cursors SET height = next.height, position = next.position, mark = next.mark
    WHERE service = next.service AND stream = next.stream;
  END IF;
END $$;
