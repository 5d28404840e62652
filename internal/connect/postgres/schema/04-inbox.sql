-- Verdicts and outcomes enter the inbox with their stream's cursor. Each then leaves it in the transaction that
-- applies it, so a pair that cannot go on holds up no other.

CREATE FUNCTION ferry.json(bytes bytea) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN convert_from(bytes, 'UTF8')::jsonb;
EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
  RETURN NULL;
END $$;

-- The lock on a pair's row makes its ordinals commit in order.
CREATE FUNCTION ferry.enqueue(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.pairs AS p (pair, decided, queued)
  SELECT pair, coalesce(max(index), 0), count(*) FROM unnest(events) GROUP BY pair
  ON CONFLICT (pair) DO UPDATE SET decided = greatest(p.decided, excluded.decided), queued = p.queued + excluded.queued;
  INSERT INTO ferry.inbox
  SELECT e.pair, (SELECT queued FROM ferry.pairs p WHERE p.pair = e.pair) + 1
      - row_number() OVER (PARTITION BY e.pair ORDER BY e.ordinal DESC),
    index, key, verdict, reason, detail, payload, result, late, deal_id, now()
  FROM unnest(events) e;
END $$;

-- Every copy gets every event, and the first to come stores it.
CREATE FUNCTION ferry.take(
  copy text, next ferry.cursors, heights bigint[], positions bigint[], pairs text[], indexes bigint[], keys text[],
  verdicts text[], reasons text[], details text[], payloads bytea[], results bytea[], lates boolean[],
  deal_ids text[]
) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored ferry.cursors;
BEGIN
  PERFORM ferry.fence(copy);
  SELECT * INTO STRICT stored FROM ferry.cursors WHERE service = next.service AND stream = next.stream FOR UPDATE;
  IF (next.height, next.position) > (stored.height, stored.position) THEN
    PERFORM ferry.enqueue(ARRAY(
      SELECT ROW(pair, n, index, nullif(key, ''), verdict, nullif(reason, ''), nullif(detail, ''), payload, result,
        late, nullif(deal_id, ''), NULL)::ferry.inbox
      FROM unnest(heights, positions, pairs, indexes, keys, verdicts, reasons, details, payloads, results, lates,
        deal_ids) WITH ORDINALITY
        e (height, position, pair, index, key, verdict, reason, detail, payload, result, late, deal_id, n)
      WHERE (e.height, e.position) >= (stored.height, stored.position)));
    UPDATE ferry.cursors SET height = next.height, position = next.position, mark = next.mark
    WHERE service = next.service AND stream = next.stream;
  END IF;
END $$;

-- This returns false if the outcome has overtaken the answer that says whether its key's row is that call.
CREATE FUNCTION ferry.apply_outcome(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  caller text := split_part(e.pair, ' ', 1);
  c ferry.calls;
BEGIN
  UPDATE ferry.calls SET outcome = e.verdict, reason = e.reason, detail = e.detail, result_bytes = e.result,
    result = CASE e.verdict WHEN 'executed' THEN ferry.json(e.result) END, ended_at = now()
  WHERE source = caller AND key = e.key AND index IS NOT DISTINCT FROM e.index AND outcome IS NULL;
  IF FOUND THEN
    INSERT INTO ferry.notices VALUES (e.pair, e.ordinal, e.key);
    -- An outcome that was looked up for a row that came late may have been taken for a stray.
    IF e.late THEN
      DELETE FROM ferry.strays WHERE pair = e.pair AND index = e.index;
      DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'stray'
        AND NOT EXISTS (SELECT FROM ferry.strays WHERE pair = e.pair);
    END IF;
    RETURN true;
  END IF;
  SELECT * INTO c FROM ferry.calls WHERE source = caller AND key = e.key;
  IF FOUND AND c.outcome IS NULL AND c.reason IS NULL THEN
    RETURN false;
  ELSIF c.index IS DISTINCT FROM e.index THEN
    INSERT INTO ferry.strays VALUES (e.pair, e.index, e.key, e.verdict, e.reason, e.result) ON CONFLICT DO NOTHING;
    PERFORM ferry.report(e.pair, 'stray', format('call %s was %s, but has no row in ferry.calls', e.key, e.verdict));
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION ferry.new_incoming(
  pair text, index bigint, bytes bytea, long boolean, deadline timestamptz, deal jsonb
) RETURNS ferry.incoming LANGUAGE sql STABLE AS $$
  SELECT ROW(pair || ' #' || index, split_part(pair, ' ', 3), split_part(pair, ' ', 1),
    split_part(pair, ' ', 5)::integer, index, ferry.json(bytes), coalesce(bytes, ''), long, deadline, deal,
    NULL, NULL, NULL, false, NULL)::ferry.incoming
$$;

-- The session's search path finds the app's three functions.
CREATE FUNCTION ferry.apply_verdict(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  call_id text := e.pair || ' #' || e.index;
  locked boolean := ferry.lock_call(call_id);
  c ferry.incoming;
  v ferry.vote;
BEGIN
  DELETE FROM ferry.incoming WHERE id = call_id RETURNING * INTO c;
  IF NOT FOUND OR c.vote = 'refuse' THEN
    IF e.verdict = 'rolled_back' THEN
      RETURN true;
    ELSIF e.late AND e.deal_id IS NULL THEN
      RAISE EXCEPTION 'call % was executed, but the connector has never seen its payload', e.index;
    END IF;
    -- The vote that counted was lost with the database's last transactions, or was not this database's.
    c := ferry.new_incoming(e.pair, e.index, e.payload, e.verdict = 'pending' OR e.late, NULL,
      CASE WHEN e.deal_id IS NOT NULL THEN jsonb_build_object('id', e.deal_id) END);
    v := reserve(c);
    IF coalesce(v.answer, 'refuse') = 'refuse' THEN
      RAISE EXCEPTION 'call % was %, but its reservation is lost, and reserve now refuses it: %',
        e.index, e.verdict, encode(v.result, 'escape');
    END IF;
    -- If the lost vote deferred the call and this one does not, nobody else will complete it.
    c.vote := v.answer;
    c.result := v.result;
    c.completion := nullif(v.answer, 'defer');
  END IF;
  IF e.verdict = 'pending' THEN
    c.pending := true;
    INSERT INTO ferry.incoming SELECT c.*;
    PERFORM ferry.post_completion(c);
    RETURN true;
  END IF;
  c.result := e.result;
  c.reason := e.reason;
  IF e.verdict = 'executed' THEN
    PERFORM "commit"(c);
  ELSE
    PERFORM "release"(c);
  END IF;
  RETURN true;
END $$;

-- Transactions that notify take turns at one lock for the whole database, so each announces many outcomes.
CREATE FUNCTION ferry.announce(line text, after bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  announced bigint;
BEGIN
  WITH due AS (DELETE FROM ferry.notices WHERE pair = line AND ordinal > after RETURNING key)
  SELECT count(pg_notify('ferry_outcomes', key)) INTO announced FROM due;
END $$;

-- This applies a pair's next events, for a short while. It ends with the state done, more or early.
-- Each has a transaction of its own, which locks no more than the app's function does. None waits for the disk: a crash
-- can undo only the last ones, whole, and they are then applied again.
CREATE PROCEDURE ferry.apply(copy text, line text, INOUT state text) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  first bigint;
  reached bigint;
  last bigint;
  e ferry.inbox;
BEGIN
  PERFORM ferry.fence(copy);
  SELECT applied, applied, queued INTO first, reached, last FROM ferry.pairs WHERE pair = line;
  -- The last run may have failed before it could announce, and this one may fail in the same place.
  PERFORM ferry.announce(line, first);
  COMMIT;
  state := 'done';
  WHILE reached < last LOOP
    DELETE FROM ferry.inbox WHERE pair = line AND ordinal = reached + 1 RETURNING * INTO e;
    IF FOUND AND NOT (CASE WHEN e.key IS NULL THEN ferry.apply_verdict(e) ELSE ferry.apply_outcome(e) END) THEN
      ROLLBACK;
      state := 'early';
      EXIT;
    END IF;
    COMMIT;
    reached := reached + 1;
    IF clock_timestamp() - began > interval '50 milliseconds' THEN
      state := 'more';
      EXIT;
    END IF;
  END LOOP;
  PERFORM ferry.announce(line, first);
  DELETE FROM ferry.problems WHERE pair = line AND kind = 'applying';
  UPDATE ferry.pairs SET applied = reached WHERE pair = line AND applied < reached;
END $$;
