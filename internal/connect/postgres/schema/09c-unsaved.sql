-- No event tells of a row that was not saved, but its key was withdrawn, and the ledger lists such keys with their blocks.
-- So a replay reads that list before it goes on, and puts such an outcome at the end of its block.
-- See journal/limits-of-a-replay.md.

-- A copy fills this at its first replay.
CREATE UNLOGGED TABLE ferry.withdrawals (
  copy text REFERENCES ferry.copies ON DELETE CASCADE,
  key text COLLATE "C",
  height bigint NOT NULL,
  PRIMARY KEY (copy, key)
);

-- The copy has placed the withdrawn rows of its service that this snapshot shows.
ALTER TABLE ferry.copies ADD examined pg_snapshot;
CREATE INDEX inbox_lost_keys ON ferry.inbox (key) WHERE lost;

-- This gives the withdrawn rows that a copy is yet to place. At first that is any. Afterwards only code makes old rows
-- again.
CREATE FUNCTION ferry.unexamined(k ferry.copies) RETURNS TABLE (pair text, ordinal bigint, height bigint)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF k.examined IS NULL AND NOT EXISTS (SELECT FROM ferry.withdrawals w WHERE w.copy = k.id
    AND (SELECT num_nonnulls(c.index, c.reason) = 0 FROM ferry.calls c WHERE c.source = k.service AND c.key = w.key)) THEN
    RETURN;
  END IF;
  RETURN QUERY SELECT o.pair, o.ordinal, w.height FROM (
    SELECT b.pair, b.ordinal, b.verb, b.key FROM ferry.outbox b WHERE k.examined IS NULL
    UNION ALL
    SELECT b.pair, b.ordinal, b.verb, b.key FROM ferry.outbox b WHERE xid >= pg_snapshot_xmax(k.examined)
    UNION ALL
    SELECT b.pair, b.ordinal, b.verb, b.key FROM ferry.outbox b
    WHERE xid = ANY (ARRAY(SELECT pg_snapshot_xip(k.examined)))
  ) o, LATERAL (SELECT l.height FROM ferry.withdrawals l WHERE l.copy = k.id AND l.key = o.key LIMIT 1) w
  WHERE o.verb = 'call' AND split_part(o.pair, ' ', 1) = k.service
    AND (k.examined IS NULL OR (SELECT c.by_code FROM ferry.calls c WHERE c.source = k.service AND c.key = o.key));
END $$;

CREATE FUNCTION ferry.is_examined() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM ferry.services s WHERE NOT EXISTS (
    SELECT FROM ferry.copies c WHERE c.service = s.name AND c.server_start = pg_postmaster_start_time()
      AND CASE WHEN c.examined IS NOT NULL THEN NOT EXISTS (SELECT FROM ferry.unexamined(c)) END));
END $$;

-- A new row may hold the very money that an event of the replay needs. So once the operator has passed over an event,
-- these rows get their outcomes.
CREATE VIEW ferry.recalled AS
SELECT pair, key FROM ferry.outbox o WHERE EXISTS (TABLE ferry.passed) AND verb = 'call'
  AND (SELECT cancel FROM ferry.calls c WHERE c.source = split_part(o.pair, ' ', 1) AND c.key = o.key);

-- While a copy is held, this gives those keys that are not known to have calls. The first tests are the quick ones.
CREATE FUNCTION ferry.held_keys(copy text, service text, keys text[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF ferry.hold(copy) IS NULL THEN
    RETURN '{}';
  END IF;
  keys := ARRAY(SELECT k FROM unnest(keys) k
    WHERE (SELECT 1 FROM ferry.inbox i WHERE i.lost AND i.key = k AND split_part(i.pair, ' ', 1) = service LIMIT 1) IS NULL
      AND (SELECT 1 FROM ferry.open_calls c WHERE c.source = service AND c.key = k) IS NULL);
  RETURN CASE WHEN keys = '{}' THEN keys ELSE ARRAY(SELECT unnest(keys)
    EXCEPT SELECT key FROM ferry.inbox WHERE pair > service || ' ' AND pair < service || '!'
    EXCEPT SELECT key FROM ferry.recalled WHERE pair > service || ' ' AND pair < service || '!'
    EXCEPT SELECT key FROM ferry.strays WHERE pair > service || ' ' AND pair < service || '!') END;
END $$;

-- This answers a row whose key an earlier database may have withdrawn, and otherwise does nothing. The outcome has a
-- queue beside its pair's, in which it could be behind later ones. It takes the first such queue that has none, since code
-- may make the rows again in another order. None of the app's code runs until its turn.
CREATE FUNCTION ferry.place_unsaved(copy text, line text, place bigint, withdrawn bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  queue text := line || ' unsaved';
  queues integer := 1;
  c ferry.calls;
BEGIN
  PERFORM ferry.fence(copy), ferry.lock_call(queue);
  c.source := split_part(line, ' ', 1);
  IF ferry.hold(copy) IS NULL OR withdrawn > (SELECT horizon FROM ferry.service_checks WHERE service = c.source) THEN
    RETURN;
  END IF;
  DELETE FROM ferry.outbox WHERE pair = line AND ordinal = place AND verb = 'call' RETURNING key INTO c.key;
  IF NOT FOUND THEN
    RETURN;
  ELSIF (SELECT cancel FROM ferry.calls WHERE source = c.source AND key = c.key) THEN
    c.reason := 'cancelled';
    c.detail := 'it was cancelled before it left';
    DELETE FROM ferry.doubts WHERE source = c.source AND lost = c.key;
  ELSE
    c.reason := 'withdrawn';
    c.detail := 'its key was withdrawn before the database was put back';
    PERFORM ferry.report(line, 'invalid row', format('call %s is not saved: %s', c.key, c.detail));
  END IF;
  WHILE (SELECT height FROM ferry.inbox WHERE pair = queue ORDER BY ordinal DESC LIMIT 1) > withdrawn LOOP
    queues := queues + 1;
    queue := line || ' unsaved ' || queues;
  END LOOP;
  PERFORM ferry.enqueue(ARRAY[ROW(queue, 1, NULL, c.key, 'not_saved', c.reason, c.detail, NULL, NULL, true, NULL, NULL,
    withdrawn, 1::bigint << 32, NULL, NULL, NULL, NULL)::ferry.inbox]);
END $$;

-- An outcome that came from no block is written as soon as it is its pair's next, and its trigger may make a lost row.
CREATE FUNCTION ferry.has_undated() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.pairs p WHERE applied < queued AND pair NOT IN (TABLE ferry.passed) AND (
    SELECT height IS NULL FROM ferry.inbox i WHERE i.pair = p.pair AND ordinal > p.applied ORDER BY ordinal LIMIT 1));
END $$;

CREATE OR REPLACE FUNCTION ferry.has_turn(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT ferry.is_replaying() OR e.height IS NULL THEN
    RETURN true;
  ELSIF NOT EXISTS (SELECT FROM ferry.next_replayed(e.pair, 1) WHERE pair = e.pair AND ordinal = e.ordinal) THEN
    RETURN e.pair IN (TABLE ferry.passed);
  END IF;
  RETURN ferry.is_examined() AND (NOT ferry.lacks_cause(e) OR ferry.lacks_reservation(e)
    OR NOT (ferry.owes_answers() OR ferry.has_undated() OR ferry.awaits_other_ledger(e)));
END $$;

-- A trigger on the reason runs as it did when the row was answered, and so draws the same keys.
CREATE OR REPLACE FUNCTION ferry.apply_outcome(e ferry.inbox) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  c ferry.calls;
BEGIN
  SELECT * INTO c FROM ferry.calls WHERE source = split_part(e.pair, ' ', 1) AND key = e.key;
  IF FOUND AND c.outcome IS NULL AND c.index IS NOT DISTINCT FROM e.index THEN
    IF (CASE WHEN ferry.defer_outcome(e, c) THEN true WHEN e.late AND c.by_code THEN ferry.set_aside(e, c) END) THEN
      RETURN 'done';
    ELSIF e.index IS NULL AND c.reason IS NULL AND e.reason IS NOT NULL THEN
      c.reason := e.reason;
      PERFORM ferry.run_app('not saved', NULL, c);
      RETURN 'reserved';
    END IF;
    c.outcome := e.verdict;
    c.reason := e.reason;
    c.detail := e.detail;
    c.result_bytes := e.result;
    c.result_attachments := e.attachments;
    c.result := CASE e.verdict WHEN 'executed' THEN ferry.json(e.result) END;
    PERFORM ferry.run_app('outcome', NULL, c);
    INSERT INTO ferry.notices VALUES (e.pair, e.ordinal, e.key);
    PERFORM ferry.review_strays(e, c);
    DELETE FROM ferry.open_calls WHERE source = c.source AND key = e.key AND e.index IS NOT NULL;
    IF e.late THEN
      PERFORM ferry.resume_outcomes(e.pair);
    END IF;
  ELSIF FOUND AND num_nonnulls(c.index, c.outcome, c.reason) = 0 THEN
    RETURN 'early';
  -- A look-up is made only for a row. If that is gone, the stream brought its outcome first.
  ELSIF NOT e.late AND (c.index, c.outcome) IS DISTINCT FROM (e.index, e.verdict) THEN
    PERFORM ferry.add_strays(ARRAY[e]);
  END IF;
  RETURN 'done';
END $$;
