-- These functions and triggers run in the app's transactions.

CREATE FUNCTION ferry.accept(result jsonb DEFAULT NULL) RETURNS ferry.vote LANGUAGE sql STABLE
AS $$ SELECT ROW('accept', convert_to(result::text, 'UTF8'))::ferry.vote $$;

CREATE FUNCTION ferry.refuse(reason text) RETURNS ferry.vote LANGUAGE sql STABLE
AS $$ SELECT ROW('refuse', convert_to(reason, 'UTF8'))::ferry.vote $$;

CREATE FUNCTION ferry.defer() RETURNS ferry.vote LANGUAGE sql STABLE
AS $$ SELECT ROW('defer', NULL)::ferry.vote $$;

-- Nothing may leave for the ledger that a crash of the database could still take back.
CREATE FUNCTION ferry.commit_durably() RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN current_setting('synchronous_commit') = 'off' THEN set_config('synchronous_commit', 'on', true) END
$$;

CREATE FUNCTION ferry.is_service(name text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT coalesce(name ~ '^[a-z0-9][a-z0-9._-]*/[a-z0-9][a-z0-9._-]*$' AND length(name) <= 129, false) $$;

CREATE FUNCTION ferry.legs(legs jsonb) RETURNS TABLE (place bigint, destination text, lane integer, body bytea)
LANGUAGE sql STABLE AS $$
  SELECT place, leg ->> 'destination', coalesce((leg ->> 'lane')::integer, 0),
    coalesce(convert_to((leg -> 'payload')::text, 'UTF8'), decode(leg ->> 'bytes', 'base64'))
  FROM jsonb_array_elements(legs) WITH ORDINALITY l (leg, place)
$$;

CREATE FUNCTION ferry.check_legs(c ferry.calls) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF num_nonnulls(c.destination, c.payload, c.bytes) > 0 OR c.lane <> 0 THEN
    RETURN 'a deal has its destinations, lanes and content in its legs';
  ELSIF jsonb_typeof(c.legs) <> 'array' OR NOT c.legs @? '$ ? (@.type() == "object")' THEN
    RETURN 'its legs must be an array of objects';
  ELSIF EXISTS (SELECT FROM jsonb_array_elements(c.legs) leg
    WHERE leg - '{destination,lane,payload,bytes}'::text[] <> '{}' OR leg ?& '{payload,bytes}') THEN
    RETURN 'a leg has only a destination, a lane, and a payload or bytes';
  END IF;
  RETURN (SELECT CASE
    WHEN count(*) NOT BETWEEN 2 AND 8 THEN 'it must have 2 to 8 legs'
    WHEN NOT bool_and(ferry.is_service(destination) AND lane BETWEEN 0 AND 255)
      THEN 'each leg needs a destination that is written ledger/service, and a lane of 0 to 255'
    WHEN sum(octet_length(body)) > 262144 OR octet_length(c.legs::text) > 524288 THEN 'it is over 256 KiB'
  END FROM ferry.legs(c.legs));
END $$;

CREATE FUNCTION ferry.check_call() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fault text := CASE
    WHEN NEW.legs IS NULL AND NOT ferry.is_service(NEW.destination)
      THEN 'its destination must be written ledger/service'
    WHEN NEW.lane NOT BETWEEN 0 AND 255 THEN 'its lane must be 0 to 255'
    WHEN octet_length(NEW.key) NOT BETWEEN 1 AND 128 OR starts_with(NEW.key, '~')
      THEN 'its key must have 1 to 128 bytes, and not start with ~'
    WHEN NEW.timeout NOT BETWEEN '1 millisecond' AND '7 days' THEN 'its timeout must be over 0, and 7 days at most'
    WHEN NEW.payload IS NOT NULL AND NEW.bytes IS NOT NULL THEN 'it may have a payload or bytes, but not both'
    WHEN coalesce(octet_length(NEW.payload::text), octet_length(NEW.bytes)) > 262144 THEN 'it is over 256 KiB'
    WHEN NEW.cancel OR num_nonnulls(NEW.index, NEW.outcome, NEW.reason) > 0 THEN 'it has not been made yet'
  END;
BEGIN
  IF fault IS NULL AND NEW.legs IS NOT NULL THEN
    fault := ferry.check_legs(NEW);
    IF fault IS NULL THEN
      SELECT destination, lane INTO NEW.destination, NEW.lane FROM ferry.legs(NEW.legs) WHERE place = 1;
    END IF;
  END IF;
  -- The default is the database's only service.
  SELECT min(name) INTO NEW.source FROM ferry.services WHERE name = coalesce(NEW.source, name) HAVING count(*) = 1;
  IF fault IS NULL AND NEW.source IS NULL THEN
    fault := 'its source must be one of ferry.services';
  END IF;
  IF fault IS NOT NULL THEN
    RAISE check_violation USING MESSAGE = 'this is no call: ' || fault;
  END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER check_call BEFORE INSERT ON ferry.calls FOR EACH ROW EXECUTE FUNCTION ferry.check_call();

-- This runs as the transaction commits, after all its waits for locks. So ordinals follow the order of commits.
CREATE FUNCTION ferry.post() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  durable text := ferry.commit_durably();
BEGIN
  INSERT INTO ferry.outbox (pair, verb, key, size)
  VALUES (NEW.source || ' to ' || NEW.destination || ' lane ' || NEW.lane, TG_ARGV[0], NEW.key,
    coalesce(octet_length(NEW.payload::text), octet_length(NEW.bytes), octet_length(NEW.legs::text), 0));
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER post_call AFTER INSERT ON ferry.calls
  INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ferry.post('call');
CREATE CONSTRAINT TRIGGER post_cancel AFTER UPDATE OF cancel ON ferry.calls
  INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.cancel AND NOT OLD.cancel AND NEW.outcome IS NULL)
  EXECUTE FUNCTION ferry.post('cancel');

CREATE FUNCTION ferry.forbid() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE restrict_violation USING MESSAGE = TG_ARGV[0];
END $$;
CREATE TRIGGER keep_content BEFORE UPDATE OF source, key, destination, lane, payload, bytes, legs, timeout, long
  ON ferry.calls FOR EACH ROW EXECUTE FUNCTION ferry.forbid('a call cannot be changed, but you may set its cancel');
CREATE TRIGGER keep_open BEFORE DELETE ON ferry.calls FOR EACH ROW WHEN (OLD.outcome IS NULL)
  EXECUTE FUNCTION ferry.forbid('a call cannot be deleted until it has its outcome');
CREATE TRIGGER keep_all BEFORE TRUNCATE ON ferry.calls
  EXECUTE FUNCTION ferry.forbid('delete the calls that have their outcomes instead');

-- Whoever votes on an incoming call, completes it or applies its verdict holds this lock. It may have no row yet.
CREATE FUNCTION ferry.lock_call(id text) RETURNS boolean LANGUAGE sql
AS $$ SELECT pg_advisory_xact_lock(hashtextextended(id, 0)) IS NOT NULL $$;

-- A completion leaves once the call is known to be pending.
CREATE FUNCTION ferry.post_completion(c ferry.incoming) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.outbox (pair, verb, index, result, size)
  SELECT split_part(c.id, ' #', 1), c.completion, c.index, c.result, coalesce(octet_length(c.result), 0)
  WHERE c.pending AND c.completion IS NOT NULL
$$;

CREATE FUNCTION ferry.complete(id text, vote ferry.vote) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  c ferry.incoming;
BEGIN
  IF coalesce(vote.answer, '') NOT IN ('accept', 'refuse') OR octet_length(vote.result) > 262144 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'complete with ferry.accept or ferry.refuse, of 256 KiB at most';
  END IF;
  PERFORM ferry.lock_call(id), ferry.commit_durably();
  UPDATE ferry.incoming i SET completion = (complete.vote).answer, result = (complete.vote).result
  WHERE i.id = complete.id AND i.vote = 'defer' AND i.completion IS NULL RETURNING * INTO c;
  PERFORM ferry.post_completion(c);
  RETURN c.id IS NOT NULL;
END $$;

-- These act with the connector's rights, so the use of the schema must not be enough to run them.
REVOKE EXECUTE ON FUNCTION ferry.post, ferry.complete FROM PUBLIC;
