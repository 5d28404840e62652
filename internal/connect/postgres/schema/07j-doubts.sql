-- Code that runs again after a restore may draw its key from another event than it first did, and may call another pair.
-- So no row with a drawn key makes a new call while the ledger has, or may have, a lost call: one with a drawn key that
-- this database's code has not made. Such a call is known in turn to its service's survey, as a stray, and as a doubt.

CREATE FUNCTION ferry.is_drawn(key text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT octet_length(key) = 44 AND key ~ '^[0-9a-f]+$' $$;

-- A copy's survey is over once no call that is open, or has its outcome in the inbox, is a suspect.
ALTER TABLE ferry.copies ADD surveying_since timestamptz DEFAULT now(), ADD suspect text,
  ADD unanswered text, ADD began_at timestamptz NOT NULL DEFAULT now();

-- This is when a copy of the service was last at work with its survey over. Only a restore since then could give it a
-- suspect, and that would have ended every copy that had begun.
CREATE UNLOGGED TABLE ferry.cleared (service text COLLATE "C" PRIMARY KEY, server_start timestamptz, at timestamptz);

CREATE FUNCTION ferry.note_clear() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.cleared VALUES (NEW.service, NEW.server_start, now())
  ON CONFLICT (service) DO UPDATE SET server_start = excluded.server_start, at = excluded.at;
  RETURN NULL;
END $$;
CREATE TRIGGER note_clear AFTER UPDATE ON ferry.copies FOR EACH ROW WHEN (NEW.surveying_since IS NULL)
  EXECUTE FUNCTION ferry.note_clear();

CREATE FUNCTION ferry.cleared_at(service text) RETURNS timestamptz LANGUAGE sql STABLE AS $$
  SELECT coalesce(max(at), '-infinity') FROM ferry.cleared c WHERE c.service = $1 AND server_start = pg_postmaster_start_time()
$$;

-- These are the pair's last indexes that were answered after a survey, and after a check of the pair, which only rules 5
-- need. The next of each kind begins there.
CREATE TABLE ferry.explained (pair text COLLATE "C" PRIMARY KEY, surveyed bigint NOT NULL, checked bigint NOT NULL)
WITH (fillfactor = 20);

CREATE INDEX strays_drawn ON ferry.strays (pair, index) WHERE ferry.is_drawn(key);

-- These calls' rows were entered by hand. That says nothing of whether code will repeat them, so each stays until the
-- operator deletes it. One counts only once the ledger has answered its row, since it goes if that makes a new call.
CREATE TABLE ferry.doubts (
  source text COLLATE "C",
  lost text COLLATE "C",
  -- An earlier row with its key has been answered, and deleted.
  again boolean NOT NULL DEFAULT false,
  PRIMARY KEY (source, lost)
);

-- A suspect is a call with a drawn key that no row is known to be. This needs the keys of the open calls, and the
-- outcomes of all others in the inbox. A row that code made comes with its content, since it may be its key's call.
CREATE FUNCTION ferry.suspects(copy text, service text, open text[], earlier text[]) RETURNS TABLE (
  key text, destination text, lane integer, body bytea, leg_destinations text[], leg_lanes integer[], leg_bodies bytea[]
) LANGUAGE plpgsql STABLE AS $$
DECLARE
  keys text[] := open || ARRAY(
    SELECT i.key FROM ferry.inbox i WHERE pair > service || ' ' AND pair < service || '!' AND NOT late);
BEGIN
  PERFORM ferry.fence(copy);
  RETURN QUERY
  SELECT made, coalesce(c.destination, ''), coalesce(c.lane, 0), x.*
  FROM (SELECT unnest(keys) INTERSECT SELECT unnest(coalesce(earlier, keys))) m (made)
  LEFT JOIN ferry.calls c ON c.source = service AND c.key = made AND (c.index > 0
    OR c.reason IS NULL AND NOT EXISTS (SELECT FROM ferry.doubts d WHERE d.source = c.source AND d.lost = c.key)),
  ferry.content(c.payload, c.bytes, c.legs) x
  WHERE ferry.is_drawn(made) AND c.index IS NULL;
END $$;

-- This records the suspects that a pass of a copy's survey has left.
CREATE FUNCTION ferry.survey(copy text, service text, suspects text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  UPDATE ferry.copies SET surveying_since = CASE WHEN suspects <> '{}' THEN surveying_since END, (suspect, unanswered) = (
    SELECT min(s) FILTER (WHERE c.key IS NULL), min(c.key)
    FROM unnest(suspects) s LEFT JOIN ferry.calls c ON c.source = survey.service AND c.key = s AND c.reason IS NULL)
  WHERE id = copy;
END $$;

CREATE FUNCTION ferry.blame(suspect text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT 'any of them may repeat call ' || suspect || ', whose row is lost: enter that row again, or wait for its '
    || 'stray, which it has once it has ended'
$$;

-- This says why a copy may make no new call with a drawn key, or gives NULL. It is empty while a survey is only young.
-- Another service must have been clear since the copy began. It may have worked on another database before that.
CREATE FUNCTION ferry.doubt(copy text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  began timestamptz := (SELECT began_at FROM ferry.copies WHERE id = copy);
BEGIN
  PERFORM ferry.fence(copy);
  RETURN coalesce(
    (SELECT format('any of them may repeat call %s, whose row is lost: enter that row again, or if no row repeats '
        || 'it or will, delete its stray', key)
      FROM ferry.strays WHERE ferry.is_drawn(key) ORDER BY pair, index LIMIT 1),
    (SELECT format('any of them may repeat call %s, which was entered by hand: delete it from ferry.doubts once you '
        || 'have cancelled its repeat, or know that none will come', d.lost)
      FROM ferry.doubts d WHERE d.again OR NOT EXISTS (
        SELECT FROM ferry.calls c WHERE c.source = d.source AND c.key = d.lost AND num_nonnulls(c.index, c.reason) = 0)
      ORDER BY d.source, d.lost LIMIT 1),
    (SELECT max(CASE
        WHEN c.suspect IS NOT NULL THEN ferry.blame(c.suspect)
        WHEN coalesce(c.surveying_since, began) > now() - interval '15 seconds' THEN ''
        WHEN c.id IS NULL OR c.seen_at < now() - interval '15 seconds' THEN format('the connector of %s is not '
          || 'connected, and has not checked its open calls for lost rows: start it or read its log, or delete that '
          || 'service from ferry.services if it is no longer used', s.name)
        WHEN c.unanswered IS NOT NULL THEN format('any of them may repeat call %s of %s, until that key''s row has its '
          || 'index: end any transaction that locks it or a row before it, or mend its pair''s problem', c.unanswered, s.name)
        ELSE format('the connector of %s waits for its ledger, to check its open calls for lost rows: that ledger '
          || 'must be in reach and making blocks, with gateways and nodes as new as the connector', s.name) END)
      FROM ferry.services s LEFT JOIN LATERAL (
        SELECT * FROM ferry.copies k WHERE k.service = s.name AND k.server_start = pg_postmaster_start_time()
        ORDER BY k.id <> copy, k.surveying_since NULLS FIRST LIMIT 1) c ON true
      WHERE CASE WHEN c.id = copy THEN c.surveying_since IS NOT NULL ELSE ferry.cleared_at(s.name) <= began END));
END $$;

-- This is ferry.doubt for a pair's first new call with a drawn key. It needs of that pair what a survey needs of all.
CREATE FUNCTION ferry.check_pair(copy text, line text, open text[]) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce(ferry.doubt(copy), ferry.blame(min(key)))
  FROM ferry.suspects(copy, split_part(line, ' ', 1), open, NULL) WHERE destination = ''
$$;
