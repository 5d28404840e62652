DROP FUNCTION ferry.news, ferry.read;

-- This lists the pairs whose rows have been committed since a snapshot, whatever their ordinals, with the keys of their
-- recalls. Its last row has only the present snapshot. No transaction that stays open delays it, and it passes no dead
-- rows.
CREATE FUNCTION ferry.news(copy text, service text, seen pg_snapshot)
RETURNS TABLE (pair text, first bigint, recalled text[], snapshot text) LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM ferry.fence(copy);
  RETURN QUERY
  SELECT o.pair, min(o.ordinal), array_agg(o.key) FILTER (WHERE o.verb = 'recall'), NULL FROM (
    SELECT b.pair, b.ordinal, b.verb, b.key FROM ferry.outbox b WHERE xid >= pg_snapshot_xmax(seen)
    UNION ALL
    SELECT b.pair, b.ordinal, b.verb, b.key FROM ferry.outbox b WHERE xid = ANY (ARRAY(SELECT pg_snapshot_xip(seen)))
  ) o WHERE split_part(o.pair, ' ', 1) = service GROUP BY o.pair
  UNION ALL
  SELECT '', 0, NULL, pg_current_snapshot()::text;
END $$;

-- This gives what a row sends.
CREATE FUNCTION ferry.content(payload jsonb, bytes bytea, legs jsonb)
RETURNS TABLE (body bytea, destinations text[], lanes integer[], bodies bytea[]) LANGUAGE sql STABLE ROWS 1 AS $$
  SELECT coalesce(convert_to(payload::text, 'UTF8'), bytes), array_agg(g.destination ORDER BY place),
    array_agg(g.lane ORDER BY place), array_agg(g.body ORDER BY place)
  FROM ferry.legs(legs) g WHERE legs IS NOT NULL
$$;

-- This reads a pair's rows as of a snapshot, and 4 MiB at most. No outcome has come from the block horizon on. A call
-- has the verb withdraw if it is cancelled, and missing if the connector cannot see its row.
CREATE FUNCTION ferry.read(copy text, line text, first bigint, seen pg_snapshot, most integer)
RETURNS TABLE (
  ordinal bigint, verb text, key text, index bigint, body bytea, timeout_ms bigint, long boolean, horizon bigint,
  total bigint, leg_destinations text[], leg_lanes integer[], leg_bodies bytea[],
  drawn boolean, in_doubt boolean, by_hand boolean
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
    o.total, l.destinations, l.lanes, l.bodies, ferry.is_drawn(c.key) IS TRUE,
    CASE WHEN ferry.is_drawn(c.key) THEN (SELECT ferry.doubt(copy) IS NOT NULL) ELSE false END,
    CASE WHEN ferry.is_drawn(c.key) THEN EXISTS (
      SELECT FROM ferry.doubts d WHERE d.source = service_name AND d.lost = c.key) ELSE false END
  FROM (
    SELECT b.*, sum(b.size) OVER (ORDER BY b.ordinal ROWS UNBOUNDED PRECEDING) AS total FROM ferry.outbox b
    WHERE b.pair = line AND b.ordinal >= first AND pg_visible_in_snapshot(b.xid, seen) ORDER BY b.ordinal LIMIT most
  ) o LEFT JOIN LATERAL (SELECT * FROM ferry.calls k WHERE k.source = service_name AND k.key = o.key
    AND o.verb = 'call' LIMIT 1) c ON true
  LEFT JOIN ferry.content(c.payload, c.bytes, c.legs) l ON true
  WHERE o.total <= 4 << 20 ORDER BY o.ordinal;
END $$;

-- This takes rows out of the outbox with the ledger's answers. A verdict here is not_saved, or one that was looked up.
-- Each row has a transaction of its own.
DROP FUNCTION ferry.answer;
CREATE PROCEDURE ferry.answer(
  copy text, line text, lock_ms integer, ordinals bigint[], indexes bigint[], verdicts text[], reasons text[],
  details text[], results bytea[], line_checked boolean
) LANGUAGE plpgsql AS $$
DECLARE
  answered record;
  c ferry.calls;
BEGIN
  c.source := split_part(line, ' ', 1);
  FOR i IN 1 .. cardinality(ordinals) LOOP
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true);
    DELETE FROM ferry.outbox WHERE pair = line AND ordinal = ordinals[i] RETURNING verb, key INTO answered;
    CONTINUE WHEN NOT FOUND OR answered.verb <> 'call';
    c.key := answered.key;
    c.index := indexes[i];
    -- Whoever sets the cancel after this lock finds the index, and posts the cancel itself.
    SELECT cancel INTO c.cancel FROM ferry.calls WHERE source = c.source AND key = c.key FOR NO KEY UPDATE;
    IF c.index > 0 THEN
      PERFORM ferry.post_cancel(line, c.key) WHERE c.cancel;
    ELSIF c.cancel AND reasons[i] = 'withdrawn' THEN
      reasons[i] := 'cancelled';
      DELETE FROM ferry.doubts WHERE source = c.source AND lost = c.key;
    ELSE
      PERFORM ferry.report(line, 'invalid row', format('call %s is not saved: %s', c.key, details[i]));
    END IF;
    c.reason := reasons[i];
    PERFORM ferry.run_app(CASE WHEN c.index > 0 THEN 'saved' ELSE 'not saved' END, NULL, c);
    IF verdicts[i] <> '' THEN
      PERFORM ferry.enqueue(ARRAY[ROW(line, i, nullif(c.index, 0), c.key, verdicts[i], nullif(c.reason, ''),
        nullif(details[i], ''), NULL, results[i], true, NULL, NULL, NULL, NULL, NULL, NULL)::ferry.inbox]);
    END IF;
    COMMIT;
  END LOOP;
  DELETE FROM ferry.problems WHERE pair = line AND kind IN ('sending', 'doubt');
  IF EXISTS (SELECT FROM ferry.copies WHERE id = copy AND surveying_since IS NULL) THEN
    INSERT INTO ferry.explained AS x SELECT line, max(i), CASE WHEN line_checked THEN max(i) ELSE 0 END FROM unnest(indexes) i
    ON CONFLICT (pair) DO UPDATE
    SET surveyed = greatest(x.surveyed, excluded.surveyed), checked = greatest(x.checked, excluded.checked);
  END IF;
END $$;

-- Earlier steps let a loader pass by the triggers. Its rows may be old, and made up for since, so they are not sent.
SELECT ferry.report(source || ' to ' || destination || ' lane ' || lane, 'invalid row',
  format('call %s was loaded with no triggers, and has not left: delete it in the same way, and enter it again', key))
FROM ferry.calls c WHERE num_nonnulls(index, outcome, reason) = 0
  AND NOT EXISTS (SELECT FROM ferry.outbox o WHERE o.key = c.key AND split_part(o.pair, ' ', 1) = c.source);
