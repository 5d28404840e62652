-- Rows name documents by their IDs. The content goes between the app and a gateway, so that no backup of the database
-- outlasts an erasure. What the ledger says of documents is an array of objects, each with an id and a size.

CREATE DOMAIN ferry.documents AS text[] CONSTRAINT at_most_16_ids_of_64_hexadecimal_digits
  CHECK (VALUE::text ~ '^\{([0-9a-f]{64}(,[0-9a-f]{64}){0,15})?\}$');

ALTER TABLE ferry.calls ADD attachments ferry.documents, ADD result_attachments jsonb;
ALTER TABLE ferry.outbox ADD attachments text[];

CREATE TRIGGER keep_attachments BEFORE UPDATE OF attachments ON ferry.calls
  FOR EACH ROW EXECUTE FUNCTION ferry.forbid('a call cannot be changed, but you may set its cancel');
DROP TRIGGER keep_outcome ON ferry.calls;
CREATE TRIGGER keep_outcome
  BEFORE UPDATE OF index, outcome, reason, detail, result, result_bytes, result_attachments, made_at, ended_at
  ON ferry.calls FOR EACH ROW EXECUTE FUNCTION ferry.check_writer();

-- This gives the IDs that a row sends: one list, or one for each leg.
CREATE FUNCTION ferry.attached(own text[], legs jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF legs IS NULL THEN
    RETURN CASE WHEN own IS NOT NULL THEN jsonb_build_array(own) END;
  END IF;
  RETURN (
    SELECT jsonb_agg(leg -> 'attachments' ORDER BY place) FROM jsonb_array_elements(legs) WITH ORDINALITY l (leg, place));
END $$;

-- A vote's documents follow the first word of its answer. Apps make votes as rows, so the type can gain no field.
CREATE FUNCTION ferry.attach(vote ferry.vote, VARIADIC ids text[]) RETURNS ferry.vote LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF vote.answer IS DISTINCT FROM 'accept' THEN
    RAISE invalid_parameter_value USING MESSAGE = 'attach documents to ferry.accept, all at once';
  END IF;
  vote.answer := array_to_string(vote.answer || ids::ferry.documents::text[], ' ');
  RETURN vote;
END $$;

CREATE FUNCTION ferry.detach(INOUT answer text, OUT ids text[]) LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  ids := nullif((string_to_array(answer, ' '))[2:], '{}');
  answer := split_part(answer, ' ', 1);
END $$;

CREATE OR REPLACE FUNCTION ferry.complete(id text, vote ferry.vote) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  c ferry.incoming;
  documents text[];
BEGIN
  SELECT * INTO vote.answer, documents FROM ferry.detach(vote.answer);
  IF coalesce(vote.answer, '') NOT IN ('accept', 'refuse') OR octet_length(vote.result) > 262144 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'complete with ferry.accept or ferry.refuse, of 256 KiB at most';
  END IF;
  PERFORM ferry.lock_call(id), ferry.commit_durably();
  UPDATE ferry.incoming i SET completion = (complete.vote).answer, result = (complete.vote).result,
    result_attachments = documents
  WHERE i.id = complete.id AND i.vote = 'defer' AND i.completion IS NULL RETURNING * INTO c;
  PERFORM ferry.post_completion(c);
  RETURN c.id IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION ferry.post_completion(c ferry.incoming) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.outbox (pair, ordinal, verb, index, result, size, attachments)
  SELECT split_part(c.id, ' #', 1), ferry.draw_ordinals(), c.completion, c.index, c.result,
    coalesce(octet_length(c.result), 0), c.result_attachments
  WHERE c.pending AND c.completion IS NOT NULL
$$;

CREATE OR REPLACE FUNCTION ferry.run_app(step text, c ferry.incoming, own ferry.calls) RETURNS ferry.vote LANGUAGE plpgsql AS $$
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
        result_bytes = own.result_bytes, result_attachments = own.result_attachments, ended_at = now()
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

CREATE OR REPLACE FUNCTION ferry.apply_outcome(e ferry.inbox) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  c ferry.calls;
BEGIN
  SELECT * INTO c FROM ferry.calls WHERE source = split_part(e.pair, ' ', 1) AND key = e.key;
  IF FOUND AND c.outcome IS NULL AND c.index IS NOT DISTINCT FROM e.index THEN
    IF (CASE WHEN e.late AND c.by_code THEN ferry.set_aside(e, c) END) THEN
      RETURN 'done';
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
  ELSIF FOUND AND num_nonnulls(c.index, c.outcome, c.reason) = 0 THEN
    RETURN 'early';
  -- A look-up is made only for a row. If that is gone, the stream brought its outcome first.
  ELSIF NOT e.late AND (c.index, c.outcome) IS DISTINCT FROM (e.index, e.verdict) THEN
    PERFORM ferry.add_strays(ARRAY[e]);
  END IF;
  RETURN 'done';
END $$;

DROP FUNCTION ferry.suspects;
CREATE FUNCTION ferry.suspects(copy text, service text, open text[], earlier text[]) RETURNS TABLE (
  key text, destination text, lane integer, body bytea, leg_destinations text[], leg_lanes integer[], leg_bodies bytea[],
  attachments jsonb
) LANGUAGE plpgsql STABLE AS $$
DECLARE
  keys text[] := open || ARRAY(
    SELECT i.key FROM ferry.inbox i WHERE pair > service || ' ' AND pair < service || '!' AND NOT late);
BEGIN
  PERFORM ferry.fence(copy);
  RETURN QUERY
  SELECT made, coalesce(c.destination, ''), coalesce(c.lane, 0), x.*, ferry.attached(c.attachments, c.legs)
  FROM (SELECT unnest(keys) INTERSECT SELECT unnest(coalesce(earlier, keys))) m (made)
  LEFT JOIN ferry.calls c ON c.source = service AND c.key = made AND (c.index > 0
    OR c.reason IS NULL AND NOT EXISTS (SELECT FROM ferry.doubts d WHERE d.source = c.source AND d.lost = c.key)),
  ferry.content(c.payload, c.bytes, c.legs) x
  WHERE ferry.is_drawn(made) AND c.index IS NULL;
END $$;
