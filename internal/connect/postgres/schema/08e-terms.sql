-- A deal's own payload or bytes are its terms, which every leg sees.

CREATE OR REPLACE FUNCTION ferry.check_legs(c ferry.calls) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF c.destination IS NOT NULL OR c.lane <> 0 OR c.attachments IS NOT NULL THEN
    RETURN 'a deal has its destinations and lanes in its legs, and its attachments too';
  ELSIF coalesce(octet_length(c.payload::text), octet_length(c.bytes)) NOT BETWEEN 1 AND 1024 THEN
    RETURN 'the content of a deal is its terms, which must have 1 to 1,024 bytes';
  ELSIF jsonb_typeof(c.legs) <> 'array' OR NOT c.legs @? '$ ? (@.type() == "object")' THEN
    RETURN 'its legs must be an array of objects';
  ELSIF EXISTS (SELECT FROM jsonb_array_elements(c.legs) leg
    WHERE leg - '{destination,lane,payload,bytes,attachments}'::text[] <> '{}' OR leg ?& '{payload,bytes}') THEN
    RETURN 'a leg has only a destination, a lane, and a payload or bytes, with any attachments';
  ELSIF EXISTS (SELECT FROM jsonb_array_elements(c.legs) leg
    WHERE (leg -> 'attachments')::text !~ '^\[("[0-9a-f]{64}"(, "[0-9a-f]{64}"){0,15})?\]$') THEN
    RETURN 'a leg''s attachments are an array of 16 IDs at most';
  END IF;
  RETURN (SELECT CASE
    WHEN count(*) NOT BETWEEN 2 AND 8 THEN 'it must have 2 to 8 legs'
    WHEN NOT bool_and(ferry.is_service(destination) AND lane BETWEEN 0 AND 255)
      THEN 'each leg needs a destination that is written ledger/service, and a lane of 0 to 255'
    WHEN sum(octet_length(body)) > 262144 OR octet_length(c.legs::text) > 524288 THEN 'it is over 256 KiB'
  END FROM ferry.legs(c.legs));
END $$;

-- A row's size now has both its terms and its legs.
CREATE OR REPLACE FUNCTION ferry.post() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  line text;
BEGIN
  PERFORM ferry.insist_on_calls(TG_RELID), ferry.commit_durably();
  IF TG_OP = 'INSERT' AND current_setting('ferry.ran', true) = 'on'
    AND NEW.key ~ ('^' || to_hex((extract(epoch FROM now()) * 1000)::bigint) || '-[0-9a-f]{32}$') THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a call that is entered after RESET ALL gets a random key, '
      || 'and would be made twice after a restore: reset only your own settings, or give it a key';
  END IF;
  line := NEW.source || ' to ' || NEW.destination || ' lane ' || NEW.lane;
  IF TG_OP = 'UPDATE' AND NEW.index IS NULL THEN
    INSERT INTO ferry.outbox (pair, ordinal, verb, key) VALUES (line, ferry.draw_ordinals(), 'recall', NEW.key);
  ELSIF TG_OP = 'UPDATE' THEN
    PERFORM ferry.post_cancel(line, NEW.key);
  ELSE
    IF ferry.is_drawn(NEW.key)
      AND concat(current_setting('ferry.ran', true), current_setting('ferry.event', true)) = '' THEN
      INSERT INTO ferry.doubts VALUES (NEW.source, NEW.key) ON CONFLICT (source, lost) DO UPDATE SET again = true;
    END IF;
    INSERT INTO ferry.outbox (pair, ordinal, verb, key, size)
    VALUES (line, ferry.ordinal((extract(epoch FROM NEW.made_at - now()) * 1000000)::bigint), 'call', NEW.key,
      coalesce(octet_length(NEW.payload::text), octet_length(NEW.bytes), 0) + coalesce(octet_length(NEW.legs::text), 0));
  END IF;
  RETURN NULL;
END $$;

-- Terms come in base64, since jsonb cannot hold all text. Like a payload, they are also shown as JSON if they are that.
CREATE OR REPLACE FUNCTION ferry.new_incoming(
  pair text, index bigint, bytes bytea, long boolean, deadline timestamptz, deal jsonb
) RETURNS ferry.incoming LANGUAGE sql STABLE AS $$
  SELECT ROW(pair || ' #' || index, split_part(pair, ' ', 3), split_part(pair, ' ', 1),
    split_part(pair, ' ', 5)::integer, index, ferry.json(bytes), coalesce(bytes, ''), long, deadline,
    CASE WHEN deal ? 'terms_base64'
      THEN deal || jsonb_build_object('terms', ferry.json(decode(deal ->> 'terms_base64', 'base64'))) ELSE deal END,
    NULL, NULL, NULL, false, NULL, NULL, NULL, NULL)::ferry.incoming
$$;

CREATE OR REPLACE FUNCTION ferry.reserve_again(e ferry.inbox) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  c ferry.incoming;
  v ferry.vote;
  long boolean;
  known boolean := e.verdict = 'pending' OR e.late OR e.long;
  why text;
  context text;
BEGIN
  IF e.late AND e.deal_id IS NULL THEN
    RAISE EXCEPTION 'call % was executed, but the connector has never seen its payload', e.index;
  END IF;
  -- Before rules 6, the ledger does not say whether a call that was accepted at once was long.
  FOREACH long IN ARRAY CASE WHEN known IS NULL THEN ARRAY[false, true] ELSE ARRAY[known] END LOOP
    c := ferry.new_incoming(e.pair, e.index, e.payload, long, NULL,
      CASE WHEN e.deal_id IS NOT NULL THEN jsonb_strip_nulls(jsonb_build_object(
        'id', e.deal_id, 'terms_base64', replace(encode(e.deal_terms, 'base64'), E'\n', ''))) END);
    c.result := nullif(e.result, '');
    c.attachments := e.attachments;
    BEGIN
      v := ferry.run_app('reserve', c, NULL);
      SELECT * INTO v.answer, c.result_attachments FROM ferry.detach(v.answer);
      IF coalesce(v.answer, '') NOT IN ('accept', 'defer') THEN
        RAISE EXCEPTION '%', encode(v.result, 'escape'); -- This undoes whatever the function wrote.
      END IF;
      c.vote := v.answer;
      c.result := v.result;
      -- If the lost vote deferred the call and this one does not, nobody else will complete it.
      c.completion := nullif(v.answer, 'defer');
      INSERT INTO ferry.incoming SELECT c.*;
      IF known IS NULL THEN
        INSERT INTO ferry.guesses VALUES (e.pair, e.index, c.bytes, long) ON CONFLICT DO NOTHING;
        PERFORM ferry.report(e.pair, 'guess', format('call %s was reserved again, but the ledger does not say '
          || 'whether it was long: if reserve books by that, check the calls in ferry.guesses', e.index));
      END IF;
      RETURN true;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
      IF NOT ferry.blames_call(SQLSTATE, context) THEN
        RAISE;
      END IF;
      why := concat_ws('; as a long call: ', why, nullif(left(SQLERRM, 400), why));
    END;
  END LOOP;
  IF EXISTS (SELECT FROM ferry.inbox WHERE pair = e.pair AND ordinal > e.ordinal AND index = e.index
    AND verdict = 'rolled_back') THEN
    RETURN false;
  END IF;
  RAISE EXCEPTION 'call % was %, but its reservation is lost, and reserve now refuses it: %', e.index, e.verdict, why;
END $$;
