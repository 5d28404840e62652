-- Every ledger has fences, so no pair needs a check of its own.
DROP FUNCTION ferry.check_pair;
ALTER TABLE ferry.explained DROP checked;

-- This takes rows out of the outbox with the ledger's answers. A verdict here is not_saved, or one that was looked up.
-- Each row has a transaction of its own.
DROP PROCEDURE ferry.answer;
CREATE PROCEDURE ferry.answer(
  copy text, line text, lock_ms integer, ordinals bigint[], indexes bigint[], verdicts text[], reasons text[],
  details text[], results bytea[], documents text[]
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
