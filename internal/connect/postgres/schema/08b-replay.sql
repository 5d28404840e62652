-- In a replay, each ledger's events are applied one at a time and in its order, whichever service they belong to. So
-- earlier ones make each lost cause again. An event that fails is waited for, until the operator passes over it.

DROP PROCEDURE ferry.apply;
DROP FUNCTION ferry.is_replaying(text), ferry.is_stuck, ferry.is_failing, ferry.next_replayed, ferry.has_turn,
  ferry.replay_strays, ferry.note_lost_rows, ferry.count_lost_rows, ferry.backlog, ferry.is_left;
DROP INDEX ferry.inbox_lost, ferry.inbox_sound;
-- Its condition keeps a look-up by pair and ordinal from scanning all of it, as one would if the inbox seemed empty.
CREATE INDEX inbox_order ON ferry.inbox (split_part(pair, '/', 1), height, position, pair, ordinal)
WHERE height IS NOT NULL;

-- A pair is failing if a problem keeps its next event from being applied.
CREATE FUNCTION ferry.is_failing(line text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.problems WHERE pair = line
    AND CASE kind WHEN 'applying' THEN true WHEN 'sending' THEN ferry.awaits_answer(pair) END);
END $$;

-- These rows' calls are on the ledger, and the triggers on their indexes are yet to run.
CREATE VIEW ferry.unanswered AS
SELECT pair, ordinal, key FROM ferry.outbox WHERE verb = 'call' AND (split_part(pair, ' ', 1), key) IN (
  SELECT source, key FROM ferry.open_calls
  UNION SELECT split_part(pair, ' ', 1), key FROM ferry.inbox WHERE key IS NOT NULL
  UNION SELECT split_part(pair, ' ', 1), key FROM ferry.strays);

-- The operator has passed over these ordinals of a pair's inbox and outbox.
CREATE TABLE ferry.passes (pair text COLLATE "C" PRIMARY KEY, event bigint, answer bigint);

-- A pair keeps its own order. So all of it is out of the replay, until what was passed over has succeeded.
CREATE VIEW ferry.passed AS
SELECT pair FROM ferry.passes p WHERE EXISTS (SELECT FROM ferry.inbox WHERE pair = p.pair AND ordinal = p.event)
  OR EXISTS (SELECT FROM ferry.outbox WHERE pair = p.pair AND ordinal = p.answer);

CREATE FUNCTION ferry.pass_over(line text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT ferry.is_replaying() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the database is not replaying, so no pair waits for another';
  ELSIF NOT EXISTS (SELECT FROM ferry.problems WHERE pair = line AND kind IN ('applying', 'sending')) THEN
    RAISE invalid_parameter_value
      USING MESSAGE = format('ferry.problems has no problem of applying or sending for the pair %L', line);
  END IF;
  INSERT INTO ferry.passes VALUES (line, (SELECT min(ordinal) FROM ferry.inbox WHERE pair = line),
    (SELECT min(ordinal) FROM ferry.unanswered WHERE pair = line))
  ON CONFLICT (pair) DO UPDATE SET event = excluded.event, answer = excluded.answer;
  RAISE LOG '% has passed over % in a replay', session_user, line;
END $$;
REVOKE EXECUTE ON FUNCTION ferry.pass_over FROM PUBLIC;

CREATE FUNCTION ferry.owes_answers() RETURNS boolean LANGUAGE plpgsql STABLE SET enable_nestloop = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.outbox WHERE verb = 'call')
    AND EXISTS (SELECT FROM ferry.unanswered WHERE pair NOT IN (TABLE ferry.passed));
END $$;

-- This gives the next events to replay on the ledger of a pair or service. None can come before them any more.
CREATE FUNCTION ferry.next_replayed(line text, most integer) RETURNS SETOF ferry.inbox LANGUAGE plpgsql STABLE AS $$
DECLARE
  ledger text := split_part(line, '/', 1);
  whole bigint;
BEGIN
  IF ferry.is_replaying() THEN
    SELECT min(coalesce(taken, 0)) INTO whole FROM ferry.service_checks WHERE split_part(service, '/', 1) = ledger;
    RETURN QUERY SELECT * FROM ferry.inbox
    WHERE split_part(pair, '/', 1) = ledger AND height <= whole AND pair NOT IN (TABLE ferry.passed)
    ORDER BY height, position, pair, ordinal LIMIT most;
  END IF;
END $$;

-- This says that an event's row or completion is missing, and that code may make it.
CREATE FUNCTION ferry.awaits_code(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ferry.code_may_make(e.key) IS NOT false AND ferry.lacks_cause(e) AND NOT ferry.lacks_reservation(e);
END $$;

-- Two ledgers have no common order. So an event that awaits code lets each other ledger go on as far as that can.
CREATE FUNCTION ferry.awaits_other_ledger(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ferry.awaits_code(e) AND EXISTS (
    SELECT FROM ferry.service_checks s, ferry.next_replayed(s.service, 1) n
    WHERE split_part(s.service, '/', 1) <> split_part(e.pair, '/', 1) AND n.height <= s.horizon
      AND NOT ferry.awaits_code(n));
END $$;

-- An event with no height came from no block. One whose row or completion is still missing waits for the triggers on
-- indexes, and for the other ledgers' events, which may make it.
CREATE FUNCTION ferry.has_turn(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT ferry.is_replaying() OR e.height IS NULL THEN
    RETURN true;
  ELSIF NOT EXISTS (SELECT FROM ferry.next_replayed(e.pair, 1) WHERE pair = e.pair AND ordinal = e.ordinal) THEN
    RETURN e.pair IN (TABLE ferry.passed);
  END IF;
  RETURN NOT ferry.lacks_cause(e) OR ferry.lacks_reservation(e)
    OR NOT (ferry.owes_answers() OR ferry.awaits_other_ledger(e));
END $$;

-- An outcome with no row runs none of the app's code. So when one has its turn, those that follow it become strays with
-- it, up to the first event that is of another kind, or behind one of its own pair. This returns whether it took any.
CREATE FUNCTION ferry.replay_strays(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  n ferry.inbox;
  run ferry.inbox[] := '{}';
  size bigint := 0;
BEGIN
  FOR n IN SELECT * FROM ferry.next_replayed(e.pair, 256) LOOP
    EXIT WHEN n.key IS NULL OR size > 1 << 20 OR NOT ferry.lacks_cause(n) OR ferry.awaits_other_ledger(n)
      OR cardinality(run) = 0 AND (n.pair, n.ordinal) <> (e.pair, e.ordinal)
      OR EXISTS (SELECT FROM ferry.inbox WHERE pair = n.pair AND ordinal = n.ordinal - 1 AND height IS NULL);
    run := array_append(run, n);
    size := size + coalesce(octet_length(n.result), 0);
  END LOOP;
  FOREACH n IN ARRAY run LOOP
    DELETE FROM ferry.inbox WHERE pair = n.pair AND ordinal = n.ordinal;
  END LOOP;
  PERFORM ferry.add_strays(run);
  RETURN cardinality(run) > 0;
END $$;

-- A replay is over once every service has joined it, and no code is left to run that an earlier database may have run.
-- One statement sees all services at one moment, since the code of one may make another's rows. This returns whether
-- the database is free.
CREATE FUNCTION ferry.end_replay(copy text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy), ferry.lock_call('replay');
  WITH replay AS MATERIALIZED (
    SELECT CASE
      WHEN NOT ferry.is_checked(copy) THEN false
      WHEN NOT ferry.is_replaying() THEN NOT EXISTS (SELECT FROM ferry.copies WHERE NOT checked)
      WHEN EXISTS (SELECT FROM ferry.service_checks s
        WHERE s.renewed_at < (SELECT min(found_at) FROM ferry.restores WHERE found_at <= now()) OR EXISTS (
          SELECT FROM ferry.inbox WHERE pair > s.service || ' ' AND pair < s.service || '!'
            AND (lost OR coalesce(height, 0) <= s.horizon) AND pair NOT IN (TABLE ferry.passed))) THEN false
      ELSE NOT ferry.owes_answers() END AS ended),
  calls AS (DELETE FROM ferry.open_calls WHERE (TABLE replay)),
  passes AS (DELETE FROM ferry.passes WHERE (TABLE replay))
  DELETE FROM ferry.restores WHERE (TABLE replay);
  RETURN ferry.hold(copy) IS NULL;
END $$;

-- This applies a pair's next events, for a short while. It ends with the state done, more, early or held, and in a
-- replay with the pair whose turn it is. Each event has a transaction of its own, which locks no more than the app's
-- function does. None waits for the disk: a crash can undo only the last ones, whole, and they are then applied again.
CREATE PROCEDURE ferry.apply(
  copy text, line text, lock_ms integer, INOUT state text, INOUT turn text
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  reached bigint;
  last bigint;
  e ferry.inbox;
  moved boolean := false;
  checked boolean;
BEGIN
  PERFORM ferry.fence(copy);
  checked := ferry.is_checked(copy);
  SELECT applied, queued INTO reached, last FROM ferry.pairs WHERE pair = line;
  state := 'done';
  WHILE reached < last LOOP
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true);
    SELECT * INTO e FROM ferry.inbox WHERE pair = line AND ordinal = reached + 1 FOR UPDATE;
    IF NOT FOUND THEN
      state := 'gone';
    ELSIF NOT (checked AND ferry.has_turn(e)) THEN
      state := 'held';
    ELSIF (CASE WHEN e.lost AND e.key IS NOT NULL AND ferry.lacks_cause(e) THEN ferry.replay_strays(e) END) THEN
      state := 'gone';
      moved := true;
    ELSE
      state := CASE WHEN e.key IS NULL THEN ferry.apply_verdict(e) ELSE ferry.apply_outcome(e) END;
      moved := moved OR state <> 'early';
    END IF;
    EXIT WHEN state IN ('held', 'early');
    IF state = 'gone' THEN
      SELECT coalesce(min(ordinal) - 1, last), 'done' INTO reached, state
      FROM ferry.inbox WHERE pair = line AND ordinal > reached AND ordinal <= last;
    ELSIF state <> 'reserved' THEN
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
  turn := (SELECT pair FROM ferry.next_replayed(line, 1));
END $$;
