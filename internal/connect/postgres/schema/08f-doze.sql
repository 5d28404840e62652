-- A copy with nothing to send sleeps in ferry.doze, and the next row of the outbox cancels that sleep. Unlike NOTIFY,
-- that makes no commit wait, and suits a transaction that is then prepared.
--
-- A copy takes its lock, sets the bell, and then looks for writers and rows. A writer locks the outbox, reads the bell,
-- and if that is set clears it and then looks for copies' locks. So one of the two always sees the other.

-- A sequence is read and set outside transactions. It is 1 while a copy may be asleep.
CREATE SEQUENCE ferry.bell MINVALUE 0;

-- Each copy that is asleep shares the advisory lock that has the bell's number.
CREATE FUNCTION ferry.rouse() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  sleeper integer;
BEGIN
  PERFORM setval('ferry.bell', 0);
  FOR sleeper IN SELECT l.pid FROM pg_locks l JOIN pg_database d ON d.oid = l.database
    WHERE d.datname = current_database() AND l.locktype = 'advisory' AND l.objsubid = 2
      AND l.classid = 'pg_class'::regclass AND l.objid = 'ferry.bell'::regclass
  LOOP
    BEGIN
      PERFORM pg_cancel_backend(sleeper);
    EXCEPTION WHEN insufficient_privilege THEN
      NULL; -- It is no copy, or else it finds the row when its sleep ends.
    END;
  END LOOP;
END $$;
REVOKE EXECUTE ON FUNCTION ferry.rouse FROM PUBLIC;

CREATE FUNCTION ferry.ring() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM ferry.rouse();
  RETURN NULL;
END $$;
CREATE TRIGGER ring AFTER INSERT ON ferry.outbox FOR EACH STATEMENT
  WHEN (pg_sequence_last_value('ferry.bell') = 1) EXECUTE FUNCTION ferry.ring();
ALTER TABLE ferry.outbox ENABLE ALWAYS TRIGGER ring;

-- Rows are written as the schema's owner, so this says whether they could rouse the session.
CREATE FUNCTION ferry.can_be_roused() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT o.rolsuper OR NOT l.rolsuper
      AND (pg_has_role(o.oid, l.oid, 'USAGE') OR pg_has_role(o.oid, 'pg_signal_backend', 'USAGE'))
    FROM pg_class c JOIN pg_roles o ON o.oid = c.relowner, pg_roles l
    WHERE c.oid = 'ferry.outbox'::regclass AND l.rolname = session_user);
END $$;

-- This sleeps for so long, and returns whether the service has had no row in the outbox all that while.
CREATE FUNCTION ferry.doze(copy text, service text, length interval) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  quiet boolean;
BEGIN
  IF NOT ferry.can_be_roused() THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock_shared('pg_class'::regclass::integer, 'ferry.bell'::regclass::integer);
  PERFORM setval('ferry.bell', 1) WHERE pg_sequence_last_value('ferry.bell') IS DISTINCT FROM 1;
  -- A prepared transaction keeps its locks.
  quiet := NOT EXISTS (SELECT FROM pg_locks l JOIN pg_database d ON d.oid = l.database
    WHERE d.datname = current_database() AND l.relation = 'ferry.outbox'::regclass AND l.mode = 'RowExclusiveLock');
  BEGIN
    PERFORM ferry.fence(copy);
    quiet := quiet AND NOT EXISTS (SELECT FROM ferry.outbox WHERE pair > service || ' ' AND pair < service || '!');
    RAISE SQLSTATE 'FR002'; -- This lets go of the tables, so that the sleep holds up nobody.
  EXCEPTION WHEN SQLSTATE 'FR002' THEN
    NULL;
  END;
  PERFORM pg_sleep_for(length) WHERE quiet;
  RETURN quiet;
EXCEPTION WHEN query_canceled THEN
  RETURN false;
END $$;
