-- Each request of the connector is one statement, so a copy that is paused or cut off is left holding no lock.

CREATE FUNCTION ferry.fence(copy text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM ferry.copies WHERE id = copy AND server_start = pg_postmaster_start_time()) THEN
    RAISE SQLSTATE 'FR001' USING MESSAGE = 'this copy of the connector has been fenced';
  END IF;
END $$;

-- A copy is out once its session has ended, or it has been silent for two seconds.
CREATE FUNCTION ferry.evict(service text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  gone text;
BEGIN
  FOR gone IN
    DELETE FROM ferry.copies WHERE id = ANY (ARRAY(
      SELECT c.id FROM ferry.copies c
      WHERE c.service = evict.service AND (c.seen_at < now() - interval '2 seconds'
        OR c.server_start <> pg_postmaster_start_time() OR NOT EXISTS (SELECT FROM pg_stat_get_activity(c.pid)))
      FOR UPDATE SKIP LOCKED))
    RETURNING id
  LOOP
    PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = 'ferry ' || gone AND usename = current_user;
  END LOOP;
END $$;

CREATE FUNCTION ferry.enlist(copy text, service text, serves text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO ferry.services VALUES (service) ON CONFLICT DO NOTHING;
  PERFORM FROM ferry.services WHERE name = service FOR UPDATE;
  PERFORM ferry.evict(service);
  IF EXISTS (SELECT FROM ferry.copies c WHERE c.service = enlist.service AND c.serves <> enlist.serves) THEN
    RAISE EXCEPTION 'another copy runs for % with another --serve', service;
  END IF;
  INSERT INTO ferry.copies VALUES (copy, service, serves);
  -- A dump that is restored in another cluster brings transaction numbers that may still lie ahead there.
  UPDATE ferry.outbox SET xid = pg_current_xact_id() WHERE xid >= pg_snapshot_xmax(pg_current_snapshot());
END $$;

-- This keeps a copy in. It gives the copy's place among the service's copies, and the pairs with rows in the inbox.
CREATE FUNCTION ferry.beat(copy text, service text, OUT place integer, OUT places integer, OUT waiting text[])
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE ferry.copies SET seen_at = now() WHERE id = copy;
  PERFORM ferry.fence(copy), ferry.evict(service);
  SELECT count(*) FILTER (WHERE id < copy), count(*) INTO place, places
  FROM ferry.copies c WHERE c.service = beat.service;
  waiting := ARRAY(SELECT pair FROM ferry.pairs WHERE starts_with(pair, service || ' ') AND applied < queued);
END $$;

CREATE FUNCTION ferry.report(pair text, kind text, message text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.problems AS p VALUES (pair, kind, message)
  ON CONFLICT ON CONSTRAINT problems_pkey DO UPDATE SET message = excluded.message, times = p.times + 1
$$;
