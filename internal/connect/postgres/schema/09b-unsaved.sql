-- No block dates the trigger on a row that was not saved, but the ledger has withdrawn that row's key. So a replay
-- answers such rows and runs their triggers, before it takes any row for lost. See journal/limits-of-a-replay.md.

-- This copy has found that the ledger knows nothing of the row's key, and keeps the row back.
ALTER TABLE ferry.outbox ADD kept_by text;

-- A check has found this proof. No row has left since its copy began, so all of them are looked up.
CREATE FUNCTION ferry.is_checking() RETURNS boolean LANGUAGE sql STABLE
AS $$ SELECT EXISTS (SELECT FROM ferry.copies WHERE NOT checked) $$;
ALTER TABLE ferry.restores ADD by_check boolean NOT NULL DEFAULT true;
ALTER TABLE ferry.restores ALTER by_check SET DEFAULT ferry.is_checking();

-- The ledger has answered these rows for an earlier database, or may have. Their triggers are yet to run.
CREATE OR REPLACE VIEW ferry.unanswered AS
SELECT pair, ordinal, key FROM ferry.outbox WHERE verb = 'call' AND (split_part(pair, ' ', 1), key) IN (
  SELECT source, key FROM ferry.open_calls
  UNION SELECT split_part(pair, ' ', 1), key FROM ferry.inbox WHERE key IS NOT NULL
  UNION SELECT split_part(pair, ' ', 1), key FROM ferry.strays)
UNION ALL
SELECT pair, ordinal, key FROM ferry.outbox o
WHERE verb = 'call' AND EXISTS (SELECT FROM ferry.restores WHERE by_check)
  AND split_part(pair, ' ', 1) IN (SELECT name FROM ferry.services)
  AND coalesce(kept_by, '') NOT IN (SELECT id FROM ferry.copies WHERE server_start = pg_postmaster_start_time())
  AND (SELECT by_code OR made_at < (SELECT min(found_at) FROM ferry.restores) FROM ferry.calls c
    WHERE c.source = split_part(o.pair, ' ', 1) AND c.key = o.key);

CREATE OR REPLACE FUNCTION ferry.owes_answers() RETURNS boolean LANGUAGE plpgsql STABLE SET enable_nestloop = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.outbox WHERE verb = 'call')
      AND EXISTS (SELECT FROM ferry.unanswered WHERE pair NOT IN (TABLE ferry.passed))
    OR EXISTS (SELECT FROM ferry.inbox WHERE index IS NULL AND pair LIKE '% unsaved'
      AND pair NOT IN (TABLE ferry.passed));
END $$;
CREATE INDEX inbox_unsaved ON ferry.inbox (pair) WHERE index IS NULL;

-- In a replay, the outcomes of a pair's unsaved rows have a queue of their own, and so wait for no other's turn.
CREATE OR REPLACE PROCEDURE ferry.answer(
  copy text, line text, lock_ms integer, ordinals bigint[], indexes bigint[], verdicts text[], reasons text[],
  details text[], results bytea[], documents text[]
) LANGUAGE plpgsql AS $$
DECLARE
  answered record;
  c ferry.calls;
  queue text;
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
      queue := line || CASE WHEN c.index = 0 AND ferry.is_replaying() THEN ' unsaved' ELSE '' END;
      PERFORM ferry.enqueue(ARRAY[ROW(queue, i, nullif(c.index, 0), c.key, verdicts[i], nullif(c.reason, ''),
        nullif(details[i], ''), NULL, results[i], true, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
        nullif(documents[i], '')::jsonb)::ferry.inbox]);
    END IF;
    COMMIT;
  END LOOP;
  DELETE FROM ferry.problems WHERE pair = line AND kind IN ('sending', 'doubt');
  IF EXISTS (SELECT FROM ferry.copies WHERE id = copy AND surveying_since IS NULL) THEN
    INSERT INTO ferry.explained AS x SELECT line, max(i) FROM unnest(indexes) i
    ON CONFLICT (pair) DO UPDATE
    SET surveyed = greatest(x.surveyed, excluded.surveyed);
  END IF;
END $$;
