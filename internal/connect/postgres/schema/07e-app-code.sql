-- A row may be deleted and entered again under its key, and so have the same event twice. This counts the runs of such
-- an event that drew default keys. It outlives the row, and goes back with the books in a restore.
CREATE TABLE ferry.key_draws (event text COLLATE "C" PRIMARY KEY, times bigint NOT NULL);

-- This is the only place from which the connector runs the app's code: one of its functions for an incoming call, or
-- its triggers for a write to one of its own calls. Afterwards the session is as the connector set it up, whatever role
-- or settings that code took. Its deferred triggers therefore run here too, and nothing is deferred afterwards, so
-- each run needs a transaction of its own.
CREATE FUNCTION ferry.run_app(step text, c ferry.incoming, own ferry.calls) RETURNS ferry.vote LANGUAGE plpgsql AS $$
DECLARE
  settings text := current_setting('ferry.settings');
  serves text := current_setting('ferry.serves');
  occasion text := step || ' ' || coalesce(c.id, own.source || ' ' || own.key);
  drew boolean;
  v ferry.vote;
BEGIN
  PERFORM set_config('ferry.event', concat((SELECT times FROM ferry.key_draws WHERE event = occasion), occasion), true),
    set_config('ferry.keys', '0', true), set_config('ferry.permit', CASE WHEN c.id IS NULL THEN 'on' ELSE '' END, true);
  CASE step
    WHEN 'reserve' THEN
      EXECUTE format('SELECT * FROM %I.reserve($1)', serves) INTO v USING c;
      IF v.answer = 'refuse' THEN
        RETURN v; -- The caller undoes all that it did.
      END IF;
    WHEN 'commit', 'release' THEN
      EXECUTE format('SELECT %I.%I($1)', serves, step) USING c;
    WHEN 'saved' THEN
      UPDATE ferry.calls SET index = own.index WHERE source = own.source AND key = own.key;
    WHEN 'not saved' THEN
      UPDATE ferry.calls SET reason = own.reason WHERE source = own.source AND key = own.key;
    WHEN 'outcome' THEN
      UPDATE ferry.calls SET outcome = own.outcome, reason = own.reason, detail = own.detail, result = own.result,
        result_bytes = own.result_bytes, ended_at = now()
      WHERE source = own.source AND key = own.key;
  END CASE;
  IF c.id IS NULL AND NOT FOUND THEN
    RAISE EXCEPTION 'a trigger or a policy keeps the connector from writing to call %', own.key;
  END IF;
  -- If that code has reset the session, ferry.post must see whether a row has missed its key.
  PERFORM set_config('ferry.ran', 'on', true);
  SET CONSTRAINTS ALL IMMEDIATE;
  drew := current_setting('ferry.keys') <> '0';
  IF session_user <> settings::jsonb ->> 'ferry.login' THEN
    RESET SESSION AUTHORIZATION;
  END IF;
  RESET ROLE;
  RESET ALL;
  PERFORM set_config(key, value, false) FROM jsonb_each_text(set_config('ferry.settings', settings, false)::jsonb);
  IF drew AND c.id IS NULL THEN
    INSERT INTO ferry.key_draws AS r VALUES (occasion, 1) ON CONFLICT (event) DO UPDATE SET times = r.times + 1;
  END IF;
  RETURN v;
END $$;

-- This says whether an error of reserve comes of the call itself, so that another try would only hold up its pair.
-- The first classes are those of conflicts, resources, locks and cancels. The others are faults of the database or of
-- its set-up, unless the app has raised them. The context is PostgreSQL's, whose first line names the statement.
CREATE FUNCTION ferry.blames_call(code text, context text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT left(code, 2) NOT IN ('40', '53', '55', '57') AND (split_part(context, chr(10), 1) LIKE '% RAISE'
    OR code = '2F005' OR left(code, 2) NOT IN
      ('08', '0A', '0L', '0P', '25', '28', '2D', '2F', '38', '39', '3D', '3F', '42', '58', '72', 'F0', 'HV', 'XX'))
$$;
