-- New work begins in two places, a vote and a row that leaves. Neither happens while ferry.hold gives a reason.

-- This is when the call was last offered, for as long as it has only been offered early.
ALTER TABLE ferry.incoming ADD early_at timestamptz;
ALTER TABLE ferry.incoming ADD attachments jsonb, ADD result_attachments text[];

-- This votes on a run's first calls, for a short while. A call keeps the vote that it first got, whichever copy asks
-- and whether or not that vote has counted. Only the call's verdict ends its reservation. No commit here waits for the
-- disk, so the votes may be cast only after ferry.flush.
DROP PROCEDURE ferry.vote_on;
CREATE PROCEDURE ferry.vote_on(
  copy text, line text, lock_ms integer, indexes bigint[], payloads bytea[], longs boolean[], deadlines timestamptz[],
  deals text[], INOUT answers text[], INOUT results bytea[], INOUT failure text, early boolean DEFAULT false,
  documents text[] DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  allowed integer;
  checked boolean;
  c ferry.incoming;
  v ferry.vote;
  decided bigint;
  passed boolean;
  unsure boolean;
  other boolean;
  context text;
BEGIN
  PERFORM ferry.fence(copy);
  allowed := ferry.allowance(line, cardinality(indexes));
  checked := ferry.is_checked(copy);
  COMMIT;
  FOR i IN 1 .. allowed LOOP
    c := ferry.new_incoming(line, indexes[i], payloads[i], longs[i], deadlines[i], nullif(deals[i], '')::jsonb);
    c.attachments := nullif(documents[i], '')::jsonb;
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true), ferry.lock_call(line),
      ferry.lock_call(c.id);
    EXIT WHEN NOT checked OR ferry.is_replaying();
    SELECT r.vote, r.result, (SELECT p.decided FROM ferry.pairs p WHERE p.pair = line), EXISTS (
      SELECT FROM ferry.incoming l WHERE split_part(l.id, ' #', 1) = line AND l.index > c.index AND l.vote <> 'refuse'),
      r.early_at IS NOT NULL, (r.bytes, r.long, r.deadline, r.deal, r.attachments)
        IS DISTINCT FROM (c.bytes, c.long, c.deadline, c.deal, c.attachments), r.result_attachments
    INTO v.answer, v.result, decided, passed, unsure, other, c.result_attachments
    FROM (SELECT) one LEFT JOIN ferry.incoming r ON r.id = c.id;
    c.early_at := CASE WHEN early THEN clock_timestamp() END;
    -- The source has attested two calls with this index. The verdict on the one that arrives releases the row.
    IF unsure AND other THEN
      v := ferry.refuse('another call was offered with this index, so send this one again');
    ELSIF unsure THEN
      UPDATE ferry.incoming SET early_at = c.early_at WHERE id = c.id;
    ELSIF v.answer IS NOT NULL THEN
      NULL;
    ELSIF c.index <= decided THEN
      v := ferry.refuse('the call is already decided');
    -- A gateway passes over calls that are about to expire, and offers them after all if its passes are lost.
    ELSIF passed THEN
      v := ferry.refuse('a later call is already reserved');
    ELSE
      BEGIN
        v := ferry.run_app('reserve', c, NULL);
        SELECT * INTO v.answer, c.result_attachments FROM ferry.detach(v.answer);
        IF v.answer = 'refuse' THEN
          RAISE SQLSTATE 'FR002'; -- This undoes whatever the function wrote.
        ELSIF NOT coalesce(v.answer = 'accept' OR v.answer = 'defer' AND c.long, false) THEN
          RAISE EXCEPTION 'it must return ferry.accept, ferry.refuse or, for a long call, ferry.defer';
        ELSIF c.result_attachments IS NOT NULL AND c.deal IS NOT NULL THEN
          RAISE EXCEPTION 'a leg has no result, and so no documents with it';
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
    answers[i] := array_to_string(v.answer || CASE v.answer WHEN 'accept' THEN c.result_attachments END, ' ');
    results[i] := v.result;
    COMMIT;
    EXIT WHEN clock_timestamp() - began > interval '50 milliseconds';
  END LOOP;
  IF failure IS NULL THEN
    DELETE FROM ferry.problems WHERE pair = line AND kind = 'voting';
  END IF;
END $$;

-- This says why a row may make no new call, or gives NULL. It is empty while that is no problem yet.
CREATE FUNCTION ferry.keeps_back(copy text, drawn boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  doubt text := CASE WHEN drawn THEN ferry.doubt(copy) END;
BEGIN
  RETURN coalesce(nullif(doubt, ''), ferry.hold(copy), doubt);
END $$;

-- This reads a pair's rows as of a snapshot, and 4 MiB at most. No outcome has come from the block horizon on. A call
-- has the verb withdraw if it is cancelled, and missing if the connector cannot see its row.
DROP FUNCTION ferry.read;
CREATE FUNCTION ferry.read(copy text, line text, first bigint, seen pg_snapshot, most integer)
RETURNS TABLE (
  ordinal bigint, verb text, key text, index bigint, body bytea, timeout_ms bigint, long boolean, horizon bigint,
  total bigint, leg_destinations text[], leg_lanes integer[], leg_bodies bytea[], in_doubt boolean, by_hand boolean,
  attachments jsonb
) LANGUAGE plpgsql STABLE AS $$
DECLARE
  service_name text := split_part(line, ' ', 1);
BEGIN
  PERFORM ferry.fence(copy);
  SELECT height + least(position, 1) INTO STRICT horizon
  FROM ferry.cursors WHERE service = service_name AND stream = 'outcomes';
  RETURN QUERY
  SELECT o.ordinal,
    CASE WHEN o.verb <> 'call' THEN o.verb WHEN c.key IS NULL THEN 'missing' WHEN c.cancel THEN 'withdraw' ELSE 'call' END,
    coalesce(o.key, ''), coalesce(o.index, 0), coalesce(l.body, o.result),
    coalesce((extract(epoch FROM c.timeout) * 1000)::bigint, 0), coalesce(c.long, false), horizon,
    o.total, l.destinations, l.lanes, l.bodies,
    CASE WHEN ferry.is_drawn(c.key) THEN (SELECT ferry.keeps_back(copy, true))
      ELSE (SELECT ferry.keeps_back(copy, false)) END IS NOT NULL,
    CASE WHEN ferry.is_drawn(c.key) THEN EXISTS (
      SELECT FROM ferry.doubts d WHERE d.source = service_name AND d.lost = c.key) ELSE false END,
    ferry.attached(coalesce(c.attachments::text[], o.attachments), c.legs)
  FROM (
    SELECT b.*, sum(b.size) OVER (ORDER BY b.ordinal ROWS UNBOUNDED PRECEDING) AS total FROM ferry.outbox b
    WHERE b.pair = line AND b.ordinal >= first AND pg_visible_in_snapshot(b.xid, seen) ORDER BY b.ordinal LIMIT most
  ) o LEFT JOIN LATERAL (SELECT * FROM ferry.calls k WHERE k.source = service_name AND k.key = o.key
    AND o.verb = 'call' LIMIT 1) c ON true
  LEFT JOIN ferry.content(c.payload, c.bytes, c.legs) l ON true
  WHERE o.total <= 4 << 20 ORDER BY o.ordinal;
END $$;
