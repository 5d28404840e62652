-- An event that is passed over may have reserved or paid what new work would spend again. So the replay goes on without
-- it, but ends only once it has succeeded, or the database lacks nothing that the ledger has.

-- This names something that it lacks while an event is passed over, or gives NULL.
CREATE FUNCTION ferry.unmended() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (TABLE ferry.passed) THEN
    RETURN NULL;
  END IF;
  RETURN coalesce(
    (SELECT format('call %s of %s waits in ferry.inbox, and its row, reservation or completion is lost', index, pair)
      FROM ferry.inbox e WHERE lost AND pair IN (TABLE ferry.passed) AND ferry.lacks_cause(e) LIMIT 1),
    (SELECT format('what is passed over may have made call %s: if not, enter its row or delete it from ferry.%s',
        key, list)
      FROM (SELECT key, 'strays' AS list FROM ferry.strays
        UNION ALL SELECT key, 'open_calls' FROM ferry.open_calls WHERE ferry.lacks_row(source, key)) lost LIMIT 1));
END $$;

CREATE OR REPLACE FUNCTION ferry.hold(copy text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT ferry.is_checked(copy) THEN
    RETURN coalesce((
      SELECT format('the connector of %s has not checked whether the database was restored: it must run, with its '
        || 'ledger in reach and making blocks, unless you delete that service from ferry.services',
        coalesce((SELECT min(s.service) FROM ferry.service_checks s WHERE taken IS NULL), c.service))
      FROM ferry.copies c WHERE id = copy AND began_at < now() - interval '15 seconds'), '');
  END IF;
  RETURN (SELECT format('nothing new begins until what the database lost is replayed (%s)',
    coalesce(ferry.unmended(), proof))
    FROM ferry.restores ORDER BY id LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION ferry.end_replay(copy text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy), ferry.lock_call('replay');
  WITH replay AS MATERIALIZED (
    SELECT CASE
      WHEN NOT ferry.is_checked(copy) THEN false
      WHEN NOT ferry.is_replaying() THEN NOT EXISTS (SELECT FROM ferry.copies WHERE NOT checked)
      WHEN EXISTS (SELECT FROM ferry.service_checks s
        WHERE s.renewed_at < (SELECT min(found_at) FROM ferry.restores WHERE found_at <= now()) OR EXISTS (
          SELECT FROM ferry.inbox WHERE pair > s.service || ' ' AND pair < s.service || '!'
            AND (lost OR coalesce(height, 0) <= s.horizon) AND pair NOT IN (TABLE ferry.passed))) THEN false
      ELSE ferry.is_examined() AND NOT ferry.owes_answers() AND ferry.unmended() IS NULL END AS ended),
  calls AS (DELETE FROM ferry.open_calls WHERE (TABLE replay) AND NOT lasts),
  passes AS (DELETE FROM ferry.passes WHERE (TABLE replay))
  DELETE FROM ferry.restores WHERE (TABLE replay);
  RETURN ferry.hold(copy) IS NULL;
END $$;
