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

CREATE FUNCTION ferry.check_call() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fault text := CASE
    WHEN NEW.destination !~ '^[a-z0-9][a-z0-9._-]*/[a-z0-9][a-z0-9._-]*$' OR length(NEW.destination) > 129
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
  IF fault IS NULL AND NOT EXISTS (SELECT FROM ferry.services WHERE name = NEW.source) THEN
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
    coalesce(octet_length(NEW.payload::text), octet_length(NEW.bytes), 0));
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
CREATE TRIGGER keep_content BEFORE UPDATE OF source, key, destination, lane, payload, bytes, timeout, long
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
