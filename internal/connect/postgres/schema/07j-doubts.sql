-- Code that runs again after a restore may draw its key from another event than it first did, and may call another pair.
-- So no row with a drawn key makes a new call while the ledger has, or may have, a lost call: one with a drawn key that
-- this database's code has not made. Such a call is known in turn to its service's survey, as a stray, and as a doubt.

CREATE FUNCTION ferry.is_drawn(key text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT octet_length(key) = 44 AND key ~ '^[0-9a-f]+$' $$;

-- A copy's survey is over once no call that is open, or has its outcome in the inbox, is a suspect.
ALTER TABLE ferry.copies ADD surveying_since timestamptz DEFAULT now(), ADD suspect text;

-- These are the pair's last indexes that were answered after a survey, and after a check of the pair. The next of each
-- kind begins there.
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

-- This returns the keys of the suspects, which are the calls with drawn keys that no row is known to be. It needs the
-- keys of the open calls, and the outcomes of all others in the inbox. Later passes give the suspects of the last.
CREATE FUNCTION ferry.survey(copy text, service text, open text[], earlier text[]) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  suspects text[];
BEGIN
  PERFORM ferry.fence(copy);
  suspects := ARRAY(
    SELECT made.key FROM (
      SELECT key FROM ferry.inbox WHERE pair > service || ' ' AND pair < service || '!' AND NOT late
      UNION SELECT unnest(open)
    ) made
    WHERE ferry.is_drawn(made.key)
      AND NOT EXISTS (SELECT FROM ferry.calls c WHERE c.source = service AND c.key = made.key AND c.index > 0));
  suspects := ARRAY(SELECT unnest(suspects) INTERSECT SELECT unnest(coalesce(earlier, suspects)));
  UPDATE ferry.copies SET surveying_since = CASE WHEN suspects <> '{}' THEN surveying_since END, suspect = (
    SELECT min(s) FROM unnest(suspects) s WHERE NOT EXISTS (
      SELECT FROM ferry.calls c WHERE c.source = survey.service AND c.key = s AND c.reason IS NULL))
  WHERE id = copy;
  RETURN suspects;
END $$;

CREATE FUNCTION ferry.blame(suspect text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
  SELECT 'any of them may repeat call ' || suspect || ', whose row is lost: enter that row again, or wait for its '
    || 'stray, which it has once it has ended'
$$;

-- This says why a copy may make no new call with a drawn key, or gives NULL. It is empty while a survey is only young.
CREATE FUNCTION ferry.doubt(copy text) RETURNS text LANGUAGE plpgsql STABLE AS $$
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
        WHEN coalesce(c.surveying_since, pg_postmaster_start_time()) > now() - interval '15 seconds' THEN ''
        ELSE format('the connector of %s has not yet checked its open calls for lost rows: start it or read its log, '
          || 'or delete that service from ferry.services if it is no longer used', s.name) END)
      FROM ferry.services s LEFT JOIN LATERAL (
        SELECT * FROM ferry.copies k WHERE k.service = s.name AND k.server_start = pg_postmaster_start_time()
        ORDER BY k.id <> copy, k.surveying_since NULLS FIRST LIMIT 1) c ON true
      WHERE c.id IS NULL OR c.surveying_since IS NOT NULL));
END $$;

-- This is ferry.doubt for a pair's first new call with a drawn key. It needs of that pair what a survey needs of all.
CREATE FUNCTION ferry.check_pair(copy text, line text, open text[]) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT coalesce(ferry.doubt(copy), ferry.blame(min(made.key)))
  FROM (SELECT key FROM ferry.inbox WHERE pair = line AND NOT late UNION SELECT unnest(open)) made
  WHERE ferry.is_drawn(made.key) AND NOT EXISTS (
    SELECT FROM ferry.calls c WHERE c.source = split_part(line, ' ', 1) AND c.key = made.key AND (c.index > 0
      OR c.reason IS NULL AND NOT EXISTS (SELECT FROM ferry.doubts d WHERE d.source = c.source AND d.lost = c.key)))
$$;
