-- While a snapshot stays open, each read of a row passes all its versions since then. A number that only grows is kept
-- as a key instead, whose greatest is found first. See journal/connectors.md.

CREATE TABLE ferry.marks (owner text COLLATE "C", kind text COLLATE "C", value bigint, PRIMARY KEY (owner, kind, value))
WITH (vacuum_truncate = false);

CREATE FUNCTION ferry.mark(owner text, kind text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT value FROM ferry.marks m WHERE m.owner = mark.owner AND m.kind = mark.kind
    ORDER BY value DESC LIMIT 1), 0);
END $$;

CREATE FUNCTION ferry.raise_mark(whose text, what text, higher bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old bigint := ferry.mark(whose, what);
BEGIN
  IF higher > old THEN
    DELETE FROM ferry.marks WHERE owner = whose AND kind = what AND value = old;
    INSERT INTO ferry.marks VALUES (whose, what, higher) ON CONFLICT DO NOTHING;
  END IF;
END $$;

INSERT INTO ferry.marks SELECT pair, kind, value FROM ferry.pairs,
  LATERAL (VALUES ('decided', decided), ('applied', applied), ('queued', queued), ('next vote', next_vote)) m (kind, value);
ALTER TABLE ferry.pairs RENAME TO pair_names;
ALTER TABLE ferry.pair_names DROP decided, DROP applied, DROP queued, DROP next_vote;

CREATE VIEW ferry.pairs AS
SELECT pair, ferry.mark(pair, 'decided') AS decided, ferry.mark(pair, 'applied') AS applied,
  ferry.mark(pair, 'queued') AS queued, ferry.mark(pair, 'next vote') AS next_vote FROM ferry.pair_names;

CREATE FUNCTION ferry.write_pair() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.pair_names SELECT NEW.pair WHERE TG_OP = 'INSERT';
  PERFORM ferry.raise_mark(NEW.pair, kind, value) FROM (VALUES ('decided', NEW.decided, OLD.decided),
    ('applied', NEW.applied, OLD.applied), ('queued', NEW.queued, OLD.queued),
    ('next vote', NEW.next_vote, OLD.next_vote)) m (kind, value, before) WHERE value > coalesce(before, 0);
  RETURN NEW;
END $$;
CREATE TRIGGER write_pair INSTEAD OF INSERT OR UPDATE ON ferry.pairs FOR EACH ROW EXECUTE FUNCTION ferry.write_pair();

-- The lock on a pair's name makes its ordinals commit in order.
CREATE OR REPLACE FUNCTION ferry.enqueue(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  p record;
BEGIN
  FOR p IN SELECT pair, coalesce(max(index), 0) AS decided, count(*) FROM unnest(events) GROUP BY pair ORDER BY pair LOOP
    INSERT INTO ferry.pair_names VALUES (p.pair) ON CONFLICT DO NOTHING;
    PERFORM FROM ferry.pair_names WHERE pair = p.pair FOR NO KEY UPDATE;
    PERFORM ferry.raise_mark(p.pair, 'decided', p.decided),
      ferry.raise_mark(p.pair, 'queued', ferry.mark(p.pair, 'queued') + p.count);
  END LOOP;
  WITH entered AS (
    INSERT INTO ferry.inbox
    SELECT e.pair, ferry.mark(e.pair, 'queued') + 1 - row_number() OVER (PARTITION BY e.pair ORDER BY e.ordinal DESC),
      index, key, verdict, reason, detail, payload, result, late, deal_id, now(), height, position,
      ferry.lacks_cause(e), long, deal_terms, attachments
    FROM unnest(events) e RETURNING pair, index, lost)
  INSERT INTO ferry.restores (proof)
  SELECT format('the ledger is ahead on call %s of %s', index, pair) FROM entered WHERE lost LIMIT 1;
END $$;

-- Every transaction reads its copy's row, so a heartbeat rewrites that only when a new copy needs to know of it, and
-- now and then for the problems' texts.
CREATE FUNCTION ferry.beat_at(copy text) RETURNS timestamptz LANGUAGE sql STABLE
AS $$ SELECT to_timestamp(ferry.mark(copy, 'beat') / 1e3) $$;

CREATE OR REPLACE FUNCTION ferry.evict(service text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  gone text;
BEGIN
  FOR gone IN
    DELETE FROM ferry.copies WHERE id = ANY (ARRAY(
      SELECT c.id FROM ferry.copies c
      WHERE c.service = evict.service AND (greatest(c.seen_at, ferry.beat_at(c.id)) < now() - interval '2 seconds'
        OR c.server_start <> pg_postmaster_start_time() OR NOT EXISTS (SELECT FROM pg_stat_get_activity(c.pid)))
      FOR UPDATE SKIP LOCKED))
    RETURNING id
  LOOP
    DELETE FROM ferry.marks WHERE owner = gone;
    PERFORM ferry.end_sessions(gone);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION ferry.beat(copy text, service text, OUT place integer, OUT places integer, OUT waiting text[])
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE ferry.copies SET seen_at = now()
  WHERE id = copy AND seen_at <= greatest(now() - interval '10 seconds', (SELECT max(began_at) FROM ferry.copies));
  PERFORM ferry.fence(copy), ferry.raise_mark(copy, 'beat', (extract(epoch FROM now()) * 1000)::bigint);
  PERFORM ferry.evict(service);
  SELECT count(*) FILTER (WHERE id < copy), count(*) INTO place, places
  FROM ferry.copies c WHERE c.service = beat.service;
  waiting := ARRAY(SELECT pair FROM ferry.pairs WHERE starts_with(pair, service || ' ') AND applied < queued);
END $$;
