-- A replay runs code in the ledger's order, but pairs go side by side at other times. So code may see other books than it
-- first did, and not make its call again. The books then still have the money which that call took, and no new call is
-- reserved until it is accounted for. See journal/limits-of-a-replay.md.

CREATE FUNCTION ferry.drawn_key(event text, number bigint) RETURNS text LANGUAGE sql STABLE
AS $$ SELECT left(encode(sha256(convert_to(event || ' ' || number::text, 'UTF8')), 'hex'), 44) $$;

ALTER TABLE ferry.calls ALTER key SET DEFAULT CASE
  WHEN current_setting('ferry.event', true) <> '' THEN ferry.drawn_key(current_setting('ferry.event'),
    set_config('ferry.keys', (current_setting('ferry.keys', true)::bigint + 1)::text, true)::bigint)
  ELSE to_hex((extract(epoch FROM now()) * 1000)::bigint) || '-' || replace(gen_random_uuid()::text, '-', '')
END;

-- A call with a drawn key and no row outlasts the replay here, until it has its outcome.
ALTER TABLE ferry.open_calls ADD lasts boolean NOT NULL DEFAULT false;

CREATE OR REPLACE FUNCTION ferry.note_open_calls(copy text, service text, open text[], lost text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  INSERT INTO ferry.open_calls SELECT service, k, ferry.is_drawn(k) AND k IN (SELECT unnest(lost)) FROM unnest(open) k
  WHERE NOT EXISTS (SELECT FROM ferry.calls WHERE source = service AND key = k AND index IS NOT NULL)
  ORDER BY k COLLATE "C" ON CONFLICT DO NOTHING;
  INSERT INTO ferry.restores (proof)
  SELECT format('call %s of %s has no row', k, service) FROM unnest(lost) k WHERE k <> '' LIMIT 1;
END $$;

-- Code has made these calls, which were executed or may yet be. No row stands for them.
CREATE VIEW ferry.unbooked AS
SELECT key, list FROM (
  SELECT split_part(pair, ' ', 1) AS source, key, 'strays' AS list FROM ferry.strays
  WHERE ferry.is_drawn(key) AND outcome = 'executed'
  UNION ALL
  SELECT source, key, 'open_calls' FROM ferry.open_calls WHERE lasts) lost
WHERE (SELECT 1 FROM ferry.calls c WHERE c.source = lost.source AND c.key = lost.key
  AND (c.index > 0 OR c.reason IS NULL)) IS NULL;

-- This says why a call may not be reserved, or gives NULL. It may if its own reserve drew such a key, or a later call's
-- of its pair did: the lost database had then reserved it too, and only that code can make the row again.
CREATE FUNCTION ferry.bars_reserve(line text, number bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT format('call %s could spend what call %s has taken, whose row is lost: enter that row again, or put '
      || 'the books right and delete it from ferry.%s', number, key, list)
    FROM ferry.unbooked WHERE NOT EXISTS (
      SELECT FROM generate_series(number, number + 1023) later, generate_series(1, 4) draw
      WHERE ferry.drawn_key(format('reserve %s #%s', line, later), draw) IN (SELECT key FROM ferry.unbooked))
    LIMIT 1);
END $$;
