-- A replay cannot make all that a restore has lost. No code makes a row of the app's own transactions again, and code may
-- see other books than it first did, or give another result. The books then offer what is already spent or sold. So
-- while they differ from the ledger, no call is reserved, made or completed. See journal/books-that-differ.md.

CREATE FUNCTION ferry.drawn_key(event text, number bigint) RETURNS text LANGUAGE sql STABLE
AS $$ SELECT left(encode(sha256(convert_to(event || ' ' || number::text, 'UTF8')), 'hex'), 44) $$;

ALTER TABLE ferry.calls ALTER key SET DEFAULT CASE
  WHEN current_setting('ferry.event', true) <> '' THEN ferry.drawn_key(current_setting('ferry.event'),
    set_config('ferry.keys', (current_setting('ferry.keys', true)::bigint + 1)::text, true)::bigint)
  ELSE to_hex((extract(epoch FROM now()) * 1000)::bigint) || '-' || replace(gen_random_uuid()::text, '-', '')
END;

-- A call with no row outlasts the replay here, until it has its outcome.
ALTER TABLE ferry.open_calls ADD lasts boolean NOT NULL DEFAULT false;

-- These calls have been entered there. One that is gone from there with no outcome has had the operator's word.
CREATE TABLE ferry.lost_calls (source text COLLATE "C", key text COLLATE "C", PRIMARY KEY (source, key));

CREATE FUNCTION ferry.is_excused(service text, call text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM ferry.lost_calls WHERE source = service AND key = call)
    AND NOT EXISTS (SELECT FROM ferry.open_calls WHERE source = service AND key = call);
END $$;

-- The lost keys are those of calls that are known to have no row, or one that says otherwise.
CREATE OR REPLACE FUNCTION ferry.note_open_calls(copy text, service text, open text[], lost text[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy);
  WITH noted AS (
    INSERT INTO ferry.open_calls SELECT DISTINCT service, k COLLATE "C", k IN (SELECT unnest(lost)) FROM unnest(open) k
    WHERE NOT EXISTS (SELECT FROM ferry.calls WHERE source = service AND key = k AND index IS NOT NULL)
      AND NOT ferry.is_excused(service, k)
    ORDER BY 2 ON CONFLICT ON CONSTRAINT lost_rows_pkey DO UPDATE SET lasts = true WHERE excluded.lasts
    RETURNING key, lasts)
  INSERT INTO ferry.lost_calls SELECT service, key FROM noted WHERE lasts ORDER BY key ON CONFLICT DO NOTHING;
  INSERT INTO ferry.restores (proof) SELECT format('call %s of %s has no row', k, service) FROM unnest(lost) k
  WHERE k <> '' AND NOT ferry.is_excused(service, k) LIMIT 1;
END $$;

-- The app's own keys go back with its books, so a new row may have a lost call's. Only its content tells, until the
-- ledger has answered it. This gives those of some keys whose rows have no index, or with NULL those of the inbox.
CREATE FUNCTION ferry.claimed_keys(service text, keys text[]) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT k FROM unnest(coalesce(keys, ARRAY(
      SELECT key FROM ferry.inbox WHERE pair > service || ' ' AND pair < service || '!' AND NOT late))) k
    WHERE ferry.code_may_make(k) AND (SELECT index IS NULL FROM ferry.calls WHERE source = service AND key = k));
END $$;

CREATE FUNCTION ferry.claimants(service text, keys text[]) RETURNS TABLE (
  key text, destination text, lane integer, body bytea, leg_destinations text[], leg_lanes integer[], leg_bodies bytea[],
  attachments jsonb
) LANGUAGE sql STABLE AS $$
  SELECT c.key, c.destination, c.lane, x.*, ferry.attached(c.attachments, c.legs)
  FROM ferry.calls c, ferry.content(c.payload, c.bytes, c.legs) x WHERE c.source = service AND c.key = ANY (keys)
$$;

-- A stray is lost if an earlier database may have made its call. Any other is the call of another program.
ALTER TABLE ferry.strays ADD lost boolean NOT NULL DEFAULT false;
UPDATE ferry.strays SET lost = true WHERE ferry.is_drawn(key);
CREATE INDEX strays_lost ON ferry.strays (pair, index) WHERE lost;

-- A check bars the calls that are on their way. So a lost call was open at the check, or had ended by then. From here
-- on it is known as a stray alone, so that the operator's word on it is needed once.
CREATE OR REPLACE FUNCTION ferry.add_strays(events ferry.inbox[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.strays (pair, index, key, outcome, reason, result_bytes, lost)
  SELECT pair, index, key, verdict, reason, result, left(key, 1) NOT IN ('', '~')
    AND NOT ferry.is_excused(split_part(pair, ' ', 1), key) AND (
      EXISTS (SELECT FROM ferry.open_calls o WHERE o.source = split_part(e.pair, ' ', 1) AND o.key = e.key)
      OR (height > (SELECT horizon FROM ferry.service_checks WHERE service = split_part(e.pair, ' ', 1))) IS NOT TRUE)
  FROM unnest(events) e ON CONFLICT DO NOTHING;
  DELETE FROM ferry.open_calls WHERE (source, key) IN (SELECT split_part(pair, ' ', 1), key FROM unnest(events));
  PERFORM ferry.report(pair, 'stray', format('call %s was %s, but no row of ferry.calls says so', key, verdict))
  FROM (SELECT DISTINCT ON (pair) pair, key, verdict FROM unnest(events) ORDER BY pair, ordinal DESC) newest;
END $$;

-- These lost calls were executed, or may yet be. No row is known to be theirs, since one with the key may say otherwise.
CREATE VIEW ferry.unbooked AS
SELECT key, list, source FROM (
  SELECT split_part(pair, ' ', 1) AS source, key, 'strays' AS list FROM ferry.strays WHERE lost AND outcome = 'executed'
  UNION ALL
  SELECT source, key, 'open_calls' FROM ferry.open_calls WHERE lasts) lost
WHERE (SELECT c.index FROM ferry.calls c WHERE c.source = lost.source AND c.key = lost.key) IS NULL;

-- Those that an earlier release has found hold nothing up, since its operator was not asked to delete them at once.
ALTER TABLE ferry.misbookings ADD holds boolean NOT NULL DEFAULT false;
ALTER TABLE ferry.misbookings ALTER holds SET DEFAULT true;
CREATE INDEX misbookings_holding ON ferry.misbookings (pair, index) WHERE holds;

-- A completion that says otherwise than its verdict was made in place of a lost one. So it begins a replay, and no new
-- work comes before its misbooking.
CREATE OR REPLACE FUNCTION ferry.lacks_cause(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF e.key IS NOT NULL AND NOT e.late THEN
    RETURN ferry.lacks_row(split_part(e.pair, ' ', 1), e.key);
  ELSIF e.key IS NULL AND e.late AND (e.verdict = 'executed' OR e.reason = 'refused' AND e.deal_id IS NULL) THEN
    RETURN NOT EXISTS (SELECT FROM ferry.incoming WHERE id = e.pair || ' #' || e.index AND (vote = 'accept'
      OR CASE WHEN e.verdict <> 'executed' THEN completion IS NOT NULL
        ELSE completion = 'accept' AND (e.deal_id IS NOT NULL OR coalesce(result, '') = coalesce(e.result, '')) END));
  END IF;
  RETURN ferry.lacks_reservation(e);
END $$;

-- This says what new work could spend again, or gives NULL if the books have all that the ledger has.
CREATE FUNCTION ferry.discrepancy() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce(
    (SELECT format('could spend what call %s has taken, whose row is lost: enter that row again, or put the books '
      || 'right and delete it from ferry.%s', key, list) FROM ferry.unbooked LIMIT 1),
    (SELECT format('could spend what call %s of %s was told that it has: put the books right, and delete it from '
      || 'ferry.misbookings', index, pair) FROM ferry.misbookings WHERE holds ORDER BY pair, index LIMIT 1));
END $$;

CREATE OR REPLACE FUNCTION ferry.keeps_back(copy text, drawn boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  doubt text := CASE WHEN drawn THEN ferry.doubt(copy) END;
BEGIN
  RETURN coalesce(nullif(doubt, ''), ferry.hold(copy), 'any of them ' || ferry.discrepancy(), doubt);
END $$;

-- This says why a call may not be reserved, or gives NULL. It may if its own reserve drew a lost key, or a later call's
-- of its pair did: the lost database had then reserved it too, and only that code can make the row again.
CREATE FUNCTION ferry.bars_reserve(line text, number bigint) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT 'call ' || number || ' ' || ferry.discrepancy() WHERE NOT EXISTS (
    SELECT FROM generate_series(number, number + 1023) later, generate_series(1, 4) draw
    WHERE ferry.drawn_key(format('reserve %s #%s', line, later), draw) IN (SELECT key FROM ferry.unbooked)));
END $$;

-- A key of the app's does not say which reserve gave it. So this runs reserve for some offers in turn, and undoes it all.
-- It gives the first rows with such lost keys that came of it, each with the index of the call that made it.
CREATE FUNCTION ferry.try_reserves(
  copy text, line text, lock_ms integer, indexes bigint[], payloads bytea[], longs boolean[], deadlines timestamptz[],
  deals text[], documents text[]
) RETURNS TABLE (
  index bigint, source text, key text, destination text, lane integer, body bytea, leg_destinations text[],
  leg_lanes integer[], leg_bodies bytea[], attachments jsonb
) LANGUAGE plpgsql AS $$
DECLARE
  wanted ferry.unbooked[] := ARRAY(
    SELECT u FROM ferry.unbooked u WHERE ferry.code_may_make(u.key) AND NOT ferry.is_drawn(u.key));
  c ferry.incoming;
  v ferry.vote;
BEGIN
  IF wanted = '{}' OR ferry.hold(copy) IS NOT NULL THEN
    RETURN;
  END IF;
  PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true), ferry.lock_call(line);
  BEGIN
    FOR i IN 1 .. cardinality(indexes) LOOP
      c := ferry.new_incoming(line, indexes[i], payloads[i], longs[i], deadlines[i], nullif(deals[i], '')::jsonb);
      c.attachments := nullif(documents[i], '')::jsonb;
      CONTINUE WHEN EXISTS (SELECT FROM ferry.incoming WHERE id = c.id);
      BEGIN
        v := ferry.run_app('reserve', c, NULL);
        IF v.answer = 'refuse' THEN
          RAISE SQLSTATE 'FR002';
        END IF;
        SET CONSTRAINTS ALL DEFERRED;
      EXCEPTION WHEN OTHERS OR assert_failure THEN
        NULL; -- That call makes no row.
      END;
      RETURN QUERY
      SELECT c.index, r.source, r.key, r.destination, r.lane, x.*, ferry.attached(r.attachments, r.legs)
      FROM unnest(wanted) w JOIN ferry.calls r ON r.source = w.source AND r.key = w.key AND r.by_code,
        ferry.content(r.payload, r.bytes, r.legs) x
      WHERE r.made_at >= now() AND num_nonnulls(r.index, r.reason) = 0;
      EXIT WHEN FOUND OR clock_timestamp() - now() > interval '1 second';
    END LOOP;
    RAISE SQLSTATE 'FR002';
  EXCEPTION WHEN SQLSTATE 'FR002' THEN
    RETURN;
  END;
END $$;
