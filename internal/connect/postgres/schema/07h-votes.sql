-- A pair that is behind with its verdicts takes its next call once it has applied this ordinal.
ALTER TABLE ferry.pairs ADD next_vote bigint NOT NULL DEFAULT 0;

CREATE INDEX incoming_reserved ON ferry.incoming (split_part(id, ' #', 1), index) WHERE vote <> 'refuse';

-- This says how many of a run's calls may be reserved now. A pair takes no more than it can apply: while its inbox is
-- a second behind, it takes one for every three verdicts. A call has two at most, so the inbox shrinks, and none stalls.
CREATE FUNCTION ferry.allowance(line text, offered integer) RETURNS integer LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT i.came_at FROM ferry.pairs p, LATERAL (
      SELECT came_at FROM ferry.inbox WHERE pair = p.pair AND ordinal > p.applied ORDER BY ordinal LIMIT 1) i
    WHERE p.pair = line) < now() - interval '1 second' THEN
    UPDATE ferry.pairs SET next_vote = applied + 3
    WHERE pair = line AND applied >= next_vote AND NOT ferry.is_failing(line);
    RETURN FOUND::integer;
  END IF;
  RETURN offered;
END $$;

-- This votes on a run's first calls, for a short while. A call keeps the vote that it first got, whichever copy asks
-- and whether or not that vote has counted. Only the call's verdict ends its reservation. No commit here waits for the
-- disk, so the votes may be cast only after ferry.flush.
DROP PROCEDURE ferry.vote_on;
CREATE PROCEDURE ferry.vote_on(
  copy text, line text, lock_ms integer, indexes bigint[], payloads bytea[], longs boolean[], deadlines timestamptz[],
  deals text[], INOUT answers text[], INOUT results bytea[], INOUT failure text
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  allowed integer;
  c ferry.incoming;
  v ferry.vote;
  decided bigint;
  passed boolean;
  context text;
BEGIN
  PERFORM ferry.fence(copy);
  allowed := ferry.allowance(line, cardinality(indexes));
  COMMIT;
  FOR i IN 1 .. allowed LOOP
    c := ferry.new_incoming(line, indexes[i], payloads[i], longs[i], deadlines[i], nullif(deals[i], '')::jsonb);
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true), ferry.lock_call(line),
      ferry.lock_call(c.id);
    EXIT WHEN ferry.is_replaying(c.destination);
    SELECT r.vote, r.result, (SELECT p.decided FROM ferry.pairs p WHERE p.pair = line), EXISTS (
      SELECT FROM ferry.incoming l WHERE split_part(l.id, ' #', 1) = line AND l.index > c.index AND l.vote <> 'refuse')
    INTO v.answer, v.result, decided, passed FROM (SELECT) one LEFT JOIN ferry.incoming r ON r.id = c.id;
    IF v.answer IS NOT NULL THEN
      NULL;
    ELSIF c.index <= decided THEN
      v := ferry.refuse('the call is already decided');
    -- A gateway passes over calls that are about to expire, and offers them after all if its passes are lost.
    ELSIF passed THEN
      v := ferry.refuse('a later call is already reserved');
    ELSE
      BEGIN
        v := ferry.run_app('reserve', c, NULL);
        IF v.answer = 'refuse' THEN
          RAISE SQLSTATE 'FR002'; -- This undoes whatever the function wrote.
        ELSIF NOT coalesce(v.answer = 'accept' OR v.answer = 'defer' AND c.long, false) THEN
          RAISE EXCEPTION 'it must return ferry.accept, ferry.refuse or, for a long call, ferry.defer';
        END IF;
      EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
        GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
        IF v.answer = 'refuse' THEN
          NULL;
        ELSIF ferry.blames_call(SQLSTATE, context) THEN
          v := ferry.refuse('the service failed on this call');
          PERFORM ferry.report(line, 'invalid call', format('reserve failed on call %s: %s', c.index, SQLERRM));
        ELSE
          failure := format('reserve failed on call %s: %s', c.index, left(SQLERRM, 1000));
          EXIT;
        END IF;
      END;
      c.vote := v.answer;
      c.result := v.result;
      INSERT INTO ferry.incoming SELECT c.*;
    END IF;
    answers[i] := v.answer;
    results[i] := v.result;
    COMMIT;
    EXIT WHEN clock_timestamp() - began > interval '50 milliseconds';
  END LOOP;
  IF failure IS NULL THEN
    DELETE FROM ferry.problems WHERE pair = line AND kind = 'voting';
  END IF;
END $$;
