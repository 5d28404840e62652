-- Files with one number make one step. This one begins by stopping the copies of the release before.

-- The login may end its own sessions, which a role that it has taken may not. One that stays is fenced all the same.
CREATE FUNCTION ferry.end_sessions(copy text) RETURNS void LANGUAGE plpgsql SET role = 'none' AS $$
DECLARE
  session integer;
BEGIN
  FOR session IN SELECT pid FROM pg_stat_activity WHERE application_name = 'ferry ' || copy
    AND datname = current_database()
  LOOP
    BEGIN
      PERFORM pg_terminate_backend(session);
    EXCEPTION WHEN insufficient_privilege THEN
      RAISE LOG 'a copy of the connector that is out keeps its session %: %', session, SQLERRM;
    END;
  END LOOP;
END $$;

LOCK ferry.copies;
SELECT ferry.end_sessions(id) FROM ferry.copies;

-- A database that publishes all its tables refuses to update one that has no key.
ALTER TABLE ferry.version ADD PRIMARY KEY (steps);

-- The row says where it was itself written. So it is false in every logical copy, which may be only half loaded.
CREATE TABLE ferry.home (cluster bigint, relation oid, writer bigint, PRIMARY KEY (cluster, relation, writer));

CREATE FUNCTION ferry.is_home() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT bool_and(h.cluster = s.system_identifier AND h.relation = h.tableoid AND h.writer = h.xmin::text::bigint)
    FROM ferry.home h, pg_control_system() s) IS TRUE;
END $$;

-- This declares the database whole, and has every copy begin again from it.
CREATE FUNCTION ferry.move_in() RETURNS void LANGUAGE sql AS $$
  DELETE FROM ferry.copies;
  DELETE FROM ferry.home;
  INSERT INTO ferry.home
  SELECT system_identifier, 'ferry.home'::regclass, pg_current_xact_id()::xid::text::bigint FROM pg_control_system();
$$;
SELECT ferry.move_in();

-- A standby cannot read the table of copies, so this refuses one too.
CREATE OR REPLACE FUNCTION ferry.fence(copy text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM ferry.copies WHERE id = copy AND server_start = pg_postmaster_start_time())
    OR NOT ferry.is_home() THEN
    RAISE SQLSTATE 'FR001' USING MESSAGE = 'this copy of the connector has been fenced';
  END IF;
END $$;

-- A copy is out once its session has ended, or it has been silent for two seconds.
CREATE OR REPLACE FUNCTION ferry.evict(service text) RETURNS void LANGUAGE plpgsql AS $$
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
    PERFORM ferry.end_sessions(gone);
  END LOOP;
END $$;

-- A commit waits for the disk and the standbys only if it has written. Setting a sequence does, and waits for no lock.
CREATE SEQUENCE ferry.flushes;

-- Once a statement that runs only this has returned with no warning about standbys, all that was visible before it is
-- durable.
CREATE FUNCTION ferry.flush(copy text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.fence(copy), ferry.commit_durably(), setval('ferry.flushes', 1);
END $$;
