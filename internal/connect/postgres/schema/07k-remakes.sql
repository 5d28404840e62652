-- A new call could spend what a lost row has paid. So a copy's first vote waits until the app's code has had its chance
-- to make that row again. A replay is not enough, since an open call has no event, and nor has a trigger on an index.

-- These calls had no row when a survey found them open, or their outcome came. A later survey may begin beyond them.
-- Only a copy that is catching up enters any, and it deletes them when it has caught up.
CREATE TABLE ferry.lost_rows (source text COLLATE "C", key text COLLATE "C", PRIMARY KEY (source, key));

-- This gives those keys that code may have made, and that have no row.
CREATE FUNCTION ferry.rowless(service text, keys text[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT k FROM unnest(keys) k
    WHERE ferry.code_may_make(k) AND NOT EXISTS (SELECT FROM ferry.calls WHERE source = service AND key = k));
END $$;

CREATE FUNCTION ferry.note_lost_rows(copy text, service text, keys text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  INSERT INTO ferry.lost_rows SELECT service, k FROM unnest(ferry.rowless(service, keys)) k
  ORDER BY k COLLATE "C" ON CONFLICT DO NOTHING;
END $$;

-- This counts the rows that are still lost.
CREATE FUNCTION ferry.count_lost_rows(service text) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT count(*) FROM ferry.lost_rows l
  WHERE l.source = service AND NOT EXISTS (SELECT FROM ferry.calls c WHERE c.source = l.source AND c.key = l.key)
$$;

-- A backlog is all that waits to run the app's code: each pair's events, and its rows that have had no answer.
CREATE FUNCTION ferry.backlog(service text) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_agg(b), '[]') FROM (
    SELECT 'inbox' AS box, pair, applied + 1 AS first, queued AS last FROM ferry.pairs
    WHERE pair > service || ' ' AND pair < service || '!' AND applied < queued
    UNION ALL
    SELECT 'outbox', pair, min(ordinal), max(ordinal) FROM ferry.outbox
    WHERE pair > service || ' ' AND pair < service || '!' AND verb = 'call' GROUP BY pair) b
$$;

-- This says whether some of an earlier backlog is left, apart from what a problem holds up.
CREATE FUNCTION ferry.is_left(backlog jsonb) RETURNS boolean LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM jsonb_to_recordset(backlog) b (box text, pair text, first bigint, last bigint) WHERE CASE box
    WHEN 'inbox' THEN NOT ferry.is_stuck(b.pair)
      AND EXISTS (SELECT FROM ferry.inbox WHERE pair = b.pair AND ordinal BETWEEN first AND last)
    ELSE NOT EXISTS (SELECT FROM ferry.problems WHERE pair = b.pair AND kind IN ('sending', 'doubt'))
      AND EXISTS (SELECT FROM ferry.outbox WHERE pair = b.pair AND ordinal BETWEEN first AND last AND verb = 'call') END)
$$;
