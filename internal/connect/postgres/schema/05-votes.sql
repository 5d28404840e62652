-- This votes on a run's first calls, for a short while. A call keeps the vote that it first got, whichever copy asks
-- and whether or not that vote has counted. Only the call's verdict ends its reservation.
CREATE PROCEDURE ferry.vote_on(
  copy text, line text, indexes bigint[], payloads bytea[], longs boolean[], deadlines timestamptz[], deals text[],
  INOUT answers text[], INOUT results bytea[], INOUT failure text
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  c ferry.incoming;
  v ferry.vote;
  locked boolean;
  decided bigint;
  last text;
BEGIN
  PERFORM ferry.fence(copy);
  -- A pair takes no more calls than it can apply.
  IF (SELECT i.came_at FROM ferry.pairs p, LATERAL (
      SELECT came_at FROM ferry.inbox WHERE pair = p.pair AND ordinal > p.applied ORDER BY ordinal LIMIT 1) i
    WHERE p.pair = line) < began - interval '1 second' THEN
    RETURN;
  END IF;
  FOR i IN 1 .. cardinality(indexes) LOOP
    c := ferry.new_incoming(line, indexes[i], payloads[i], longs[i], deadlines[i], nullif(deals[i], '')::jsonb);
    locked := ferry.lock_call(c.id);
    SELECT r.vote, r.result, (SELECT p.decided FROM ferry.pairs p WHERE p.pair = line) INTO v.answer, v.result, decided
    FROM (SELECT) one LEFT JOIN ferry.incoming r ON r.id = c.id;
    IF v.answer IS NOT NULL THEN
      last := c.id;
    ELSIF c.index <= decided THEN
      v := ferry.refuse('the call is already decided');
    ELSE
      BEGIN
        v := reserve(c);
        IF v.answer = 'refuse' THEN
          RAISE SQLSTATE 'FR002'; -- This undoes whatever the function wrote.
        ELSIF NOT coalesce(v.answer = 'accept' OR v.answer = 'defer' AND c.long, false) THEN
          RAISE EXCEPTION 'it must return ferry.accept, ferry.refuse or, for a long call, ferry.defer';
        END IF;
        SET CONSTRAINTS ALL IMMEDIATE;
      EXCEPTION
        WHEN SQLSTATE 'FR002' THEN
        -- These errors come of the call itself, so another try would only hold up its pair.
        WHEN data_exception OR integrity_constraint_violation OR plpgsql_error OR SQLSTATE '2F005' THEN
          v := ferry.refuse('the service failed on this call');
          PERFORM ferry.report(line, 'invalid call', format('reserve failed on call %s: %s', c.index, SQLERRM));
        WHEN OTHERS OR query_canceled THEN
          failure := format('reserve failed on call %s: %s', c.index, SQLERRM);
          EXIT;
      END;
      c.vote := v.answer;
      c.result := v.result;
      INSERT INTO ferry.incoming SELECT c.*;
      last := c.id;
    END IF;
    answers[i] := v.answer;
    results[i] := v.result;
    COMMIT;
    EXIT WHEN clock_timestamp() - began > interval '50 milliseconds';
  END LOOP;
  IF failure IS NULL THEN
    DELETE FROM ferry.problems WHERE pair = line AND kind = 'voting';
  END IF;
  -- One commit that waits for the disk makes all before it durable, those of other copies too. It must write something.
  -- It is left to the end of the statement, where no timeout can cut short the wait for a standby.
  PERFORM ferry.commit_durably();
  UPDATE ferry.incoming SET vote = vote WHERE id = last;
END $$;
