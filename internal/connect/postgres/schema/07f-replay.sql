-- A database that was put back lacks the causes of events that have happened. While the inbox has such a lost event,
-- the service's events are applied one at a time in the ledger's order, so that earlier ones make each cause again.
-- It also reserves nothing new, so the app's code finds all that it counted on the first time.

CREATE INDEX inbox_lost ON ferry.inbox (split_part(pair, ' ', 1), height, position) WHERE lost;
CREATE INDEX inbox_sound ON ferry.inbox (split_part(pair, ' ', 1), height, position) WHERE NOT lost;

CREATE FUNCTION ferry.is_replaying(service text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.inbox WHERE split_part(pair, ' ', 1) = service AND lost);
END $$;

-- This says whether a pair's next event is an outcome whose row has not had its answer.
CREATE FUNCTION ferry.awaits_answer(line text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.calls c
    WHERE c.source = split_part(line, ' ', 1) AND num_nonnulls(c.index, c.outcome, c.reason) = 0 AND c.key = (
      SELECT i.key FROM ferry.inbox i WHERE i.pair = line AND i.ordinal > (SELECT applied FROM ferry.pairs WHERE pair = line)
      ORDER BY i.ordinal LIMIT 1));
END $$;

-- A pair is failing if a problem from before some time keeps its next event from being applied. A row that cannot be
-- sent holds up no outcome but its own.
CREATE FUNCTION ferry.is_failing(line text, before timestamptz DEFAULT 'infinity') RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.problems WHERE pair = line AND since < before
    AND CASE kind WHEN 'applying' THEN true WHEN 'sending' THEN ferry.awaits_answer(pair) END);
END $$;

-- A pair is stuck once it has failed for longer than a deadlock or the like would explain.
CREATE FUNCTION ferry.is_stuck(line text) RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT ferry.is_failing(line, now() - interval '10 seconds') $$;

-- This gives the event whose turn it is in a replay, or NULL. A pair that fails is passed, but no lost event is.
CREATE FUNCTION ferry.next_replayed(service text) RETURNS ferry.inbox LANGUAGE plpgsql STABLE AS $$
DECLARE
  first_lost ferry.inbox;
  earlier ferry.inbox;
BEGIN
  SELECT * INTO first_lost FROM ferry.inbox WHERE split_part(pair, ' ', 1) = service AND lost AND height IS NOT NULL
  ORDER BY height, position LIMIT 1;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  SELECT * INTO earlier FROM ferry.inbox WHERE split_part(pair, ' ', 1) = service AND NOT lost
    AND (height, position) < (first_lost.height, first_lost.position) AND NOT ferry.is_failing(pair)
  ORDER BY height, position LIMIT 1;
  RETURN CASE WHEN FOUND THEN earlier ELSE first_lost END;
END $$;

-- All outcomes from before the block heard are in the inbox. While the replay is stuck, events that need no new
-- reservation go on, since the operator may need one of them to make room.
CREATE FUNCTION ferry.has_turn(e ferry.inbox, heard bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  due ferry.inbox := ferry.next_replayed(split_part(e.pair, ' ', 1));
BEGIN
  IF due.pair IS NULL OR e.height IS NULL THEN
    RETURN true;
  ELSIF (due.pair, due.ordinal) = (e.pair, e.ordinal) THEN
    RETURN e.height <= heard;
  ELSIF e.lost THEN
    RETURN e.key IS NOT NULL AND due.key IS NULL AND ferry.is_failing(due.pair);
  END IF;
  RETURN (ferry.is_failing(due.pair) OR ferry.is_failing(e.pair));
END $$;

-- These calls were executed with one result, which their callers were told, while the database had booked another.
CREATE TABLE ferry.misbookings (
  pair text COLLATE "C",
  index bigint,
  bytes bytea,
  told bytea,
  booked bytea,
  PRIMARY KEY (pair, index)
);

-- A result may differ harmlessly, as by a time in it. Only the app can tell, so a mismatch holds nothing up.
-- Nobody is told the result of a deal's leg.
CREATE FUNCTION ferry.compare_results(e ferry.inbox, c ferry.incoming) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  uncompleted boolean := c.vote = 'defer' AND c.completion IS DISTINCT FROM 'accept';
BEGIN
  IF e.verdict = 'executed' AND (uncompleted OR e.deal_id IS NULL AND coalesce(c.result, '') <> coalesce(e.result, ''))
  THEN
    INSERT INTO ferry.misbookings VALUES (e.pair, e.index, c.bytes, e.result, c.result) ON CONFLICT DO NOTHING;
    PERFORM ferry.report(e.pair, 'mismatch', format('call %s was executed %s: see ferry.misbookings', e.index, CASE
      WHEN uncompleted THEN 'by a completion that the database lacks' ELSE 'with another result than the database gave' END));
  END IF;
END $$;

-- A stray is passed once a later call of its pair has had its outcome written.
ALTER TABLE ferry.strays ADD passed boolean NOT NULL DEFAULT false;
CREATE INDEX strays_in_turn ON ferry.strays (pair, index) WHERE NOT passed;

-- This follows the writing of a row's outcome. One that was looked up for a row that came late may have been taken for
-- a stray, whose problem now ends. A program may have entered that row, so nobody need have seen the problem.
CREATE FUNCTION ferry.review_strays(e ferry.inbox, c ferry.calls) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  overtaken boolean;
BEGIN
  UPDATE ferry.strays SET passed = true WHERE pair = e.pair AND index < e.index AND NOT passed;
  IF e.late THEN
    DELETE FROM ferry.strays WHERE pair = e.pair AND index = e.index RETURNING passed INTO overtaken;
    DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'stray'
      AND NOT EXISTS (SELECT FROM ferry.strays WHERE pair = e.pair);
    PERFORM ferry.report(e.pair, 'disorder', format('call %s had its outcome written after that of a later call, since '
      || 'its row was made again late: if a trigger counts on their order, check what it has booked', e.key))
    WHERE overtaken AND NOT c.long AND c.legs IS NULL;
  END IF;
END $$;

-- These calls were reserved again with a guess at whether they were long.
CREATE TABLE ferry.guesses (pair text COLLATE "C", index bigint, bytes bytea, taken_as_long boolean, PRIMARY KEY (pair, index));

-- This makes a lost reservation again. It returns false if it cannot, and the call has since been rolled back.
CREATE FUNCTION ferry.reserve_again(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  c ferry.incoming;
  v ferry.vote;
  long boolean;
  known boolean := e.verdict = 'pending' OR e.late OR e.long;
  why text;
  context text;
BEGIN
  IF e.late AND e.deal_id IS NULL THEN
    RAISE EXCEPTION 'call % was executed, but the connector has never seen its payload', e.index;
  END IF;
  -- Before rules 6, the ledger does not say whether a call that was accepted at once was long.
  FOREACH long IN ARRAY CASE WHEN known IS NULL THEN ARRAY[false, true] ELSE ARRAY[known] END LOOP
    c := ferry.new_incoming(e.pair, e.index, e.payload, long, NULL,
      CASE WHEN e.deal_id IS NOT NULL THEN jsonb_build_object('id', e.deal_id) END);
    c.result := nullif(e.result, '');
    BEGIN
      v := ferry.run_app('reserve', c, NULL);
      IF coalesce(v.answer, '') NOT IN ('accept', 'defer') THEN
        RAISE EXCEPTION '%', encode(v.result, 'escape'); -- This undoes whatever the function wrote.
      END IF;
      c.vote := v.answer;
      c.result := v.result;
      -- If the lost vote deferred the call and this one does not, nobody else will complete it.
      c.completion := nullif(v.answer, 'defer');
      INSERT INTO ferry.incoming SELECT c.*;
      IF known IS NULL THEN
        INSERT INTO ferry.guesses VALUES (e.pair, e.index, c.bytes, long) ON CONFLICT DO NOTHING;
        PERFORM ferry.report(e.pair, 'guess', format('call %s was reserved again, but the ledger does not say '
          || 'whether it was long: if reserve books by that, check the calls in ferry.guesses', e.index));
      END IF;
      RETURN true;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
      IF NOT ferry.blames_call(SQLSTATE, context) THEN
        RAISE;
      END IF;
      why := concat_ws('; as a long call: ', why, nullif(left(SQLERRM, 400), why));
    END;
  END LOOP;
  IF EXISTS (SELECT FROM ferry.inbox WHERE pair = e.pair AND ordinal > e.ordinal AND index = e.index
    AND verdict = 'rolled_back') THEN
    RETURN false;
  END IF;
  RAISE EXCEPTION 'call % was %, but its reservation is lost, and reserve now refuses it: %', e.index, e.verdict, why;
END $$;
