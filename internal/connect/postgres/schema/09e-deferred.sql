-- Code can make a lost row again at any time, since no block dates some causes. So the later outcomes of its pair wait
-- until it has had its own, or the operator has deleted its stray. They wait outside the inbox, since the replay must go
-- on to reach that code. See journal/books-that-differ.md.

-- The event is a row of the inbox. One that is resumed is back there, and keeps its place here until it is written.
CREATE TABLE ferry.deferred (
  pair text COLLATE "C",
  index bigint,
  key text NOT NULL,
  event jsonb NOT NULL,
  size integer NOT NULL,
  resumed boolean NOT NULL DEFAULT false,
  PRIMARY KEY (pair, index)
);
CREATE INDEX deferred_waiting ON ferry.deferred (pair, index) WHERE NOT resumed;

-- Code may yet make these calls' rows. A stray from an earlier release may have been passed already.
CREATE VIEW ferry.gaps AS
SELECT pair, index, key FROM ferry.strays s WHERE lost AND NOT passed AND ferry.code_may_make(key)
  AND (SELECT 1 FROM ferry.deferred d WHERE d.pair = s.pair AND d.index = s.index) IS NULL;

-- This takes an outcome aside if an earlier one of its pair is yet to be written, and returns whether it did. Long calls
-- and deals have no turn.
CREATE FUNCTION ferry.defer_outcome(e ferry.inbox, c ferry.calls) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  earlier text;
BEGIN
  IF e.index IS NULL OR c.long OR c.legs IS NOT NULL THEN
    RETURN false;
  END IF;
  DELETE FROM ferry.deferred WHERE pair = e.pair AND index = e.index;
  earlier := (SELECT key FROM ferry.gaps WHERE pair = e.pair AND index < e.index ORDER BY index LIMIT 1);
  IF earlier IS NOT NULL THEN
    PERFORM ferry.report(e.pair, 'order', format('later outcomes wait in ferry.deferred for that of call %s, whose row '
      || 'is lost: enter that row again, or delete it from ferry.strays once you know that no code will', earlier));
  ELSIF NOT EXISTS (SELECT FROM ferry.deferred WHERE pair = e.pair AND index < e.index) THEN
    RETURN false;
  END IF;
  e.late := true;
  e.height := NULL;
  INSERT INTO ferry.deferred VALUES (e.pair, e.index, e.key, to_jsonb(e), coalesce(octet_length(e.result), 0));
  RETURN true;
END $$;

-- This puts a pair's next deferred outcomes back in the inbox, if no gap precedes them. A copy's heartbeat runs it too,
-- so it takes 4 MiB at most, and waits for no lock.
CREATE FUNCTION ferry.resume_outcomes(line text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  gap bigint;
  events ferry.inbox[];
BEGIN
  IF NOT EXISTS (SELECT FROM ferry.deferred WHERE pair = line AND NOT resumed) THEN
    RETURN;
  END IF;
  SELECT coalesce(min(index), 1::bigint << 62) INTO gap
  FROM (SELECT index FROM ferry.gaps WHERE pair = line ORDER BY index LIMIT 1) first;
  PERFORM FROM ferry.pairs WHERE pair = line
    AND EXISTS (SELECT FROM ferry.deferred WHERE pair = line AND index < gap AND NOT resumed) FOR UPDATE SKIP LOCKED;
  IF FOUND THEN
    WITH due AS (
      UPDATE ferry.deferred SET resumed = true WHERE pair = line AND index = ANY (ARRAY(
        SELECT index FROM (SELECT index, sum(size) OVER (ORDER BY index) - size AS before FROM (
          SELECT index, size FROM ferry.deferred WHERE pair = line AND index < gap AND NOT resumed
          ORDER BY index LIMIT 1024 FOR UPDATE SKIP LOCKED) next) sums WHERE before < 4 << 20))
      RETURNING index, event)
    SELECT array_agg(jsonb_populate_record(NULL::ferry.inbox, event || jsonb_build_object('ordinal', index)))
    INTO events FROM due;
    PERFORM ferry.enqueue(events);
  END IF;
END $$;

-- This follows the operator's deletions of strays, and ends the problems of the pairs that have no deferred outcome.
CREATE FUNCTION ferry.review_deferred(service text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM ferry.deferred WHERE pair > service || ' ' AND pair < service || '!' AND NOT resumed) THEN
    PERFORM ferry.resume_outcomes(pair) FROM ferry.pairs WHERE pair > service || ' ' AND pair < service || '!';
  END IF;
  DELETE FROM ferry.problems WHERE ctid = ANY (ARRAY(
    SELECT ctid FROM ferry.problems p WHERE pair > service || ' ' AND pair < service || '!' AND kind = 'order'
      AND NOT EXISTS (SELECT FROM ferry.deferred d WHERE d.pair = p.pair) FOR UPDATE SKIP LOCKED));
END $$;

-- This follows the writing of a row's outcome. That of a long call or a deal has no turn, and so passes no stray.
CREATE OR REPLACE FUNCTION ferry.review_strays(e ferry.inbox, c ferry.calls) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  has_turn boolean := NOT c.long AND c.legs IS NULL;
  overtaken boolean;
BEGIN
  UPDATE ferry.strays SET passed = true WHERE pair = e.pair AND index < e.index AND NOT passed AND has_turn;
  IF e.late THEN
    DELETE FROM ferry.strays WHERE pair = e.pair AND index = e.index RETURNING passed INTO overtaken;
    DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'stray'
      AND NOT EXISTS (SELECT FROM ferry.strays WHERE pair = e.pair);
    PERFORM ferry.report(e.pair, 'disorder', format('call %s had its outcome written after that of a later call, since '
      || 'its row was made again late: if a trigger counts on their order, check what it has booked', e.key))
    WHERE overtaken AND has_turn;
  END IF;
END $$;
