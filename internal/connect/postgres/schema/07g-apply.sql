-- Each event leaves the inbox in the transaction that applies it, so a pair that cannot go on holds up no other.

DROP FUNCTION ferry.apply_outcome, ferry.apply_verdict, ferry.announce;
DROP PROCEDURE ferry.apply;

CREATE FUNCTION ferry.add_strays(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.strays SELECT pair, index, key, verdict, reason, result FROM unnest(events) ON CONFLICT DO NOTHING;
  PERFORM ferry.report(pair, 'stray', format('call %s was %s, but no row of ferry.calls says so', key, verdict))
  FROM (SELECT DISTINCT ON (pair) pair, key, verdict FROM unnest(events) ORDER BY pair, ordinal DESC) newest;
END $$;

-- An outcome with no row runs none of the app's code. So when one has its turn in a replay, those that follow it in the
-- ledger's order become strays with it, up to the first event that is of another kind, or behind one of its own pair.
-- This returns whether it took any out of the inbox.
CREATE FUNCTION ferry.replay_strays(e ferry.inbox, heard bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  service text := split_part(e.pair, ' ', 1);
  due ferry.inbox := ferry.next_replayed(service);
  n ferry.inbox;
  run ferry.inbox[] := '{}';
  size bigint := 0;
BEGIN
  IF (due.pair, due.ordinal) IS DISTINCT FROM (e.pair, e.ordinal) THEN
    RETURN false;
  END IF;
  FOR n IN
    (SELECT * FROM ferry.inbox WHERE split_part(pair, ' ', 1) = service AND lost
      AND (height, position) >= (e.height, e.position) ORDER BY height, position)
    UNION ALL
    (SELECT * FROM ferry.inbox WHERE split_part(pair, ' ', 1) = service AND NOT lost
      AND (height, position) >= (e.height, e.position) ORDER BY height, position)
    ORDER BY height, position LIMIT 256
  LOOP
    EXIT WHEN n.key IS NULL OR n.height > heard OR size > 1 << 20
      OR EXISTS (SELECT FROM ferry.calls WHERE source = service AND key = n.key)
      OR EXISTS (SELECT FROM ferry.inbox WHERE pair = n.pair AND ordinal = n.ordinal - 1
        AND ((height, position) >= (e.height, e.position) AND (height, position) < (n.height, n.position)) IS NOT TRUE);
    run := array_append(run, n);
    size := size + coalesce(octet_length(n.result), 0);
  END LOOP;
  FOREACH n IN ARRAY run LOOP
    DELETE FROM ferry.inbox WHERE pair = n.pair AND ordinal = n.ordinal;
  END LOOP;
  PERFORM ferry.add_strays(run);
  RETURN cardinality(run) > 0;
END $$;

-- This returns early if the outcome has overtaken the answer that says whether its key's row is that call.
CREATE FUNCTION ferry.apply_outcome(e ferry.inbox) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  c ferry.calls;
BEGIN
  SELECT * INTO c FROM ferry.calls WHERE source = split_part(e.pair, ' ', 1) AND key = e.key;
  IF FOUND AND c.outcome IS NULL AND c.index IS NOT DISTINCT FROM e.index THEN
    c.outcome := e.verdict;
    c.reason := e.reason;
    c.detail := e.detail;
    c.result_bytes := e.result;
    c.result := CASE e.verdict WHEN 'executed' THEN ferry.json(e.result) END;
    PERFORM ferry.run_app('outcome', NULL, c);
    INSERT INTO ferry.notices VALUES (e.pair, e.ordinal, e.key);
    PERFORM ferry.review_strays(e, c);
  ELSIF FOUND AND num_nonnulls(c.index, c.outcome, c.reason) = 0 THEN
    RETURN 'early';
  -- A look-up is made only for a row. If that is gone, the stream brought its outcome first.
  ELSIF NOT e.late AND (c.index, c.outcome) IS DISTINCT FROM (e.index, e.verdict) THEN
    PERFORM ferry.add_strays(ARRAY[e]);
  END IF;
  RETURN 'done';
END $$;

-- This returns reserved if it has only made a lost reservation again, which takes a transaction of its own.
CREATE FUNCTION ferry.apply_verdict(e ferry.inbox) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  call_id text := e.pair || ' #' || e.index;
  locked boolean := ferry.lock_call(call_id);
  c ferry.incoming;
BEGIN
  DELETE FROM ferry.incoming WHERE id = call_id RETURNING * INTO c;
  IF NOT FOUND OR c.vote = 'refuse' THEN
    -- If reserve has been failing on this call, that is over.
    DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'voting' AND c.id IS NULL;
    IF e.verdict <> 'rolled_back' THEN
      RETURN CASE WHEN ferry.reserve_again(e) THEN 'reserved' ELSE 'done' END;
    END IF;
  ELSIF e.verdict = 'pending' THEN
    c.pending := true;
    INSERT INTO ferry.incoming SELECT c.*;
    PERFORM ferry.post_completion(c);
  ELSE
    PERFORM ferry.compare_results(e, c);
    c.result := e.result;
    c.reason := e.reason;
    PERFORM ferry.run_app(CASE e.verdict WHEN 'executed' THEN 'commit' ELSE 'release' END, c, NULL);
  END IF;
  RETURN 'done';
END $$;

-- This applies a pair's next events, for a short while. It ends with the state done, more, early or held, and in a
-- replay with the pair whose turn it is. Each event has a transaction of its own, which locks no more than the app's
-- function does. None waits for the disk: a crash can undo only the last ones, whole, and they are then applied again.
CREATE PROCEDURE ferry.apply(
  copy text, line text, heard bigint, lock_ms integer, INOUT state text, INOUT turn text
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  reached bigint;
  last bigint;
  e ferry.inbox;
  moved boolean := false;
BEGIN
  PERFORM ferry.fence(copy);
  SELECT applied, queued INTO reached, last FROM ferry.pairs WHERE pair = line;
  -- Once a pair is stuck, only its lost reservations may keep other pairs waiting.
  IF ferry.is_stuck(line) AND ferry.is_replaying(split_part(line, ' ', 1)) THEN
    UPDATE ferry.inbox i SET lost = false WHERE pair = line AND ordinal > reached AND lost
      AND (key IS NOT NULL OR late AND NOT ferry.lacks_reservation(i));
    COMMIT;
  END IF;
  state := 'done';
  WHILE reached < last LOOP
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true);
    SELECT * INTO e FROM ferry.inbox WHERE pair = line AND ordinal = reached + 1 FOR UPDATE;
    IF NOT FOUND THEN
      state := 'gone';
    ELSIF NOT ferry.has_turn(e, heard) THEN
      state := 'held';
    ELSIF (CASE WHEN e.lost AND e.key IS NOT NULL THEN ferry.replay_strays(e, heard) END) THEN
      state := 'gone';
      moved := true;
    ELSIF e.lost AND NOT ferry.lacks_reservation(e) THEN
      state := 'reserved'; -- It has waited for all that could make its cause, and is now like any other.
    ELSE
      state := CASE WHEN e.key IS NULL THEN ferry.apply_verdict(e) ELSE ferry.apply_outcome(e) END;
      moved := moved OR state <> 'early';
    END IF;
    EXIT WHEN state IN ('held', 'early');
    IF state = 'reserved' THEN
      UPDATE ferry.inbox SET lost = false WHERE pair = line AND ordinal = e.ordinal;
    ELSIF state = 'gone' THEN
      SELECT coalesce(min(ordinal) - 1, last), 'done' INTO reached, state
      FROM ferry.inbox WHERE pair = line AND ordinal > reached AND ordinal <= last;
    ELSE
      DELETE FROM ferry.inbox WHERE pair = line AND ordinal = e.ordinal;
      reached := reached + 1;
    END IF;
    COMMIT;
    IF clock_timestamp() - began > interval '50 milliseconds' THEN
      state := 'more';
      EXIT;
    END IF;
  END LOOP;
  COMMIT;
  PERFORM ferry.fence(copy);
  DELETE FROM ferry.problems WHERE pair = line AND kind = 'applying' AND (moved OR state = 'done');
  UPDATE ferry.pairs SET applied = reached WHERE pair = line AND applied < reached;
  turn := (ferry.next_replayed(split_part(line, ' ', 1))).pair;
END $$;

-- Transactions that notify take turns at one lock for the whole database, so each announces many outcomes. This returns
-- whether more may wait. It fails while a listener keeps PostgreSQL's queue full, so it does nothing else.
CREATE FUNCTION ferry.announce(copy text, service text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  most constant integer := 1024;
  announced bigint;
BEGIN
  PERFORM ferry.fence(copy);
  DELETE FROM ferry.problems WHERE pair = service || ' to listeners' AND kind = 'announcing';
  IF FOUND THEN
    -- A queue that is full gives back its room only when it is asked.
    PERFORM pg_notification_queue_usage();
  END IF;
  WITH due AS (
    DELETE FROM ferry.notices WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM ferry.notices WHERE pair > service || ' ' AND pair < service || '!'
      ORDER BY pair, ordinal LIMIT most FOR UPDATE SKIP LOCKED))
    RETURNING ordinal, key)
  SELECT count(pg_notify('ferry_outcomes', key)) INTO announced FROM (SELECT key FROM due ORDER BY ordinal) keys;
  RETURN announced = most;
END $$;
