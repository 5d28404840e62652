-- These functions and triggers run in the app's transactions.

-- While the connector runs the app's code for an event, a key comes from that event and a count. So code that runs
-- again, in a database that was put back, makes no second call.
ALTER TABLE ferry.calls ALTER key SET DEFAULT CASE
  WHEN current_setting('ferry.event', true) <> '' THEN left(encode(sha256(convert_to(current_setting('ferry.event') || ' '
    || set_config('ferry.keys', (current_setting('ferry.keys', true)::bigint + 1)::text, true), 'UTF8')), 'hex'), 44)
  ELSE to_hex((extract(epoch FROM now()) * 1000)::bigint) || '-' || replace(gen_random_uuid()::text, '-', '')
END;

-- This draws 65,536 ordinals, and returns the first. A sequence that gives a low number is new, or has begun again in a
-- logical copy, and must first pass the rows that wait.
CREATE FUNCTION ferry.draw_ordinals() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  low constant bigint := 1 << 20;
  drawn bigint := nextval('ferry.outbox_ordinal_seq');
BEGIN
  IF drawn < low THEN
    PERFORM ferry.lock_call('ordinals');
    IF nextval('ferry.outbox_ordinal_seq') < low THEN
      PERFORM setval('ferry.outbox_ordinal_seq', greatest(low, max(ordinal) >> 16)) FROM ferry.outbox;
    END IF;
    drawn := nextval('ferry.outbox_ordinal_seq');
  END IF;
  RETURN drawn << 16;
END $$;

-- This gives the ordinal of the call that has a place, from 0, among its transaction's inserts.
CREATE FUNCTION ferry.ordinal(place bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  firsts bigint[] := coalesce(nullif(current_setting('ferry.ordinals', true), ''), '{}');
BEGIN
  WHILE cardinality(firsts) <= place >> 16 LOOP
    firsts := set_config('ferry.ordinals', (firsts || ferry.draw_ordinals())::text, true);
  END LOOP;
  RETURN firsts[(place >> 16) + 1] + (place & 65535);
END $$;

-- A trigger with the connector's rights would, on another table, run the checks of that table's owner with them.
CREATE FUNCTION ferry.insist_on_calls(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF relation <> 'ferry.calls'::regclass THEN
    RAISE insufficient_privilege USING MESSAGE = 'this trigger is only for ferry.calls';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION ferry.check_call() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  place bigint := coalesce(nullif(current_setting('ferry.entered', true), ''), '0');
  fault text;
BEGIN
  PERFORM ferry.insist_on_calls(TG_RELID);
  -- A logical copy gets the outbox with the calls. Only at home is such a row a loader's new call.
  IF current_setting('session_replication_role') = 'replica' AND NOT ferry.is_home() THEN
    RETURN NEW;
  END IF;
  fault := CASE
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
  IF fault IS NULL AND NEW.legs IS NOT NULL THEN
    fault := ferry.check_legs(NEW);
    IF fault IS NULL THEN
      SELECT l.destination, l.lane INTO NEW.destination, NEW.lane FROM ferry.legs(NEW.legs) l WHERE l.place = 1;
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
  -- Deferred triggers run as statements ended, and not as rows came. So each row is a microsecond after the last.
  NEW.made_at := now() + place * interval '1 microsecond';
  PERFORM set_config('ferry.entered', (place + 1)::text, true);
  RETURN NEW;
END $$;

-- A saved call's cancel has a line of its own, so that it waits behind no call.
CREATE FUNCTION ferry.post_cancel(line text, key text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.outbox (pair, ordinal, verb, key) VALUES (line || ' cancels', ferry.draw_ordinals(), 'cancel', key)
$$;

-- This runs as the transaction commits, after all its waits for locks. So ordinals follow the order of commits.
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
      coalesce(octet_length(NEW.payload::text), octet_length(NEW.bytes), octet_length(NEW.legs::text), 0));
  END IF;
  RETURN NULL;
END $$;

DROP TRIGGER post_call ON ferry.calls;
CREATE CONSTRAINT TRIGGER post_call AFTER INSERT ON ferry.calls INITIALLY DEFERRED FOR EACH ROW
  WHEN (current_setting('session_replication_role') <> 'replica' OR current_setting('ferry.entered', true) <> '')
  EXECUTE FUNCTION ferry.post();
ALTER TABLE ferry.calls ENABLE ALWAYS TRIGGER check_call, ENABLE ALWAYS TRIGGER post_call;

-- A row with no index is withdrawn in place of being sent, or else its answer posts the cancel. Its recall tells a
-- copy that has read it already.
DROP TRIGGER post_cancel ON ferry.calls;
CREATE CONSTRAINT TRIGGER post_cancel AFTER UPDATE OF cancel ON ferry.calls INITIALLY DEFERRED FOR EACH ROW
  WHEN (NEW.cancel AND NOT OLD.cancel AND NEW.outcome IS NULL)
  EXECUTE FUNCTION ferry.post();

-- A completion leaves once the call is known to be pending.
CREATE OR REPLACE FUNCTION ferry.post_completion(c ferry.incoming) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.outbox (pair, ordinal, verb, index, result, size)
  SELECT split_part(c.id, ' #', 1), ferry.draw_ordinals(), c.completion, c.index, c.result,
    coalesce(octet_length(c.result), 0)
  WHERE c.pending AND c.completion IS NOT NULL
$$;

-- The app may have the connector's own user. So ferry.run_app leaves a permit, which is good for one row.
CREATE FUNCTION ferry.check_writer() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('ferry.permit', true) = 'on' AND has_table_privilege('ferry.inbox', 'DELETE') THEN
    PERFORM set_config('ferry.permit', '', true);
    RETURN NEW;
  END IF;
  RAISE restrict_violation USING MESSAGE = 'only the connector says what became of a call, but you may set its cancel';
END $$;
CREATE TRIGGER keep_outcome BEFORE UPDATE OF index, outcome, reason, detail, result, result_bytes, made_at, ended_at
  ON ferry.calls FOR EACH ROW EXECUTE FUNCTION ferry.check_writer();

REVOKE EXECUTE ON FUNCTION ferry.check_call FROM PUBLIC;
