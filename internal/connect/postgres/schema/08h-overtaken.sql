-- The app's code can make a lost row again after a later call of its pair has had its outcome, since no block dates some
-- causes. Writing that row's outcome would break the pair's order, so it waits for the operator. A row that the app enters
-- in its own transaction is the app's word to write it. See journal/known-restores.md.

ALTER TABLE ferry.calls ADD by_code boolean NOT NULL DEFAULT false;
ALTER TABLE ferry.calls ALTER by_code
  SET DEFAULT concat(current_setting('ferry.ran', true), current_setting('ferry.event', true)) <> '';

-- The event is a row of the inbox.
CREATE TABLE ferry.overtaken (pair text COLLATE "C", index bigint, key text NOT NULL, event jsonb NOT NULL,
  PRIMARY KEY (pair, index));

-- This takes an outcome aside if it is out of turn, and returns whether it did. Long calls and deals have no turn.
CREATE FUNCTION ferry.set_aside(e ferry.inbox, c ferry.calls) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF c.long OR c.legs IS NOT NULL THEN
    RETURN false;
  END IF;
  DELETE FROM ferry.strays WHERE pair = e.pair AND index = e.index AND passed;
  IF FOUND THEN
    INSERT INTO ferry.overtaken VALUES (e.pair, e.index, e.key, to_jsonb(e)) ON CONFLICT DO NOTHING;
    DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'stray'
      AND NOT EXISTS (SELECT FROM ferry.strays WHERE pair = e.pair);
    PERFORM ferry.report(e.pair, 'overtaken', format('call %s has ended, but its row was made again after a later call '
      || 'had its outcome: once your triggers can take it out of turn, run SELECT ferry.write_overtaken(%L)', e.key, e.pair));
  END IF;
  RETURN EXISTS (SELECT FROM ferry.overtaken WHERE pair = e.pair AND index = e.index);
END $$;

CREATE FUNCTION ferry.write_overtaken(line text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  events ferry.inbox[];
BEGIN
  WITH taken AS (DELETE FROM ferry.overtaken WHERE pair = line RETURNING index, event)
  SELECT array_agg(jsonb_populate_record(NULL::ferry.inbox, event || jsonb_build_object('ordinal', index)))
  INTO events FROM taken;
  IF events IS NULL THEN
    RAISE invalid_parameter_value USING MESSAGE = format('ferry.overtaken has no call of the pair %L', line);
  END IF;
  PERFORM ferry.enqueue(events);
  DELETE FROM ferry.problems WHERE pair = line AND kind = 'overtaken';
  RAISE LOG '% has had the overtaken outcomes of % written', session_user, line;
END $$;
REVOKE EXECUTE ON FUNCTION ferry.write_overtaken FROM PUBLIC;
