-- Notices are found by their transactions, so that no scan passes the dead rows that an open snapshot keeps.
ALTER TABLE ferry.notices ADD xid xid8 NOT NULL DEFAULT pg_current_xact_id();
CREATE INDEX ON ferry.notices (xid);

-- Transactions that notify take turns at one lock for the whole database, so each announces many outcomes. This says
-- whether more may wait, and moves since on to a transaction before which none does. It fails while a listener keeps
-- PostgreSQL's queue full, so it does nothing else.
DROP FUNCTION ferry.announce;
CREATE FUNCTION ferry.announce(copy text, service text, INOUT since xid8, OUT more boolean) LANGUAGE plpgsql AS $$
DECLARE
  most constant integer := 1024;
  running xid8 := pg_snapshot_xmin(pg_current_snapshot());
BEGIN
  PERFORM ferry.fence(copy);
  DELETE FROM ferry.problems WHERE pair = service || ' to listeners' AND kind = 'announcing';
  IF FOUND THEN
    -- A queue that is full gives back its room only when it is asked.
    PERFORM pg_notification_queue_usage();
  END IF;
  WITH due AS (
    DELETE FROM ferry.notices WHERE ctid = ANY (ARRAY(
      SELECT ctid FROM ferry.notices WHERE xid >= since AND split_part(pair, ' ', 1) = service
      ORDER BY xid LIMIT most FOR UPDATE SKIP LOCKED))
    RETURNING ordinal, key)
  SELECT count(pg_notify('ferry_outcomes', key)) = most INTO more FROM (SELECT key FROM due ORDER BY ordinal) keys;
  -- Another copy may have locked some, and then fail.
  since := least(running, (
    SELECT xid FROM ferry.notices WHERE xid >= since AND split_part(pair, ' ', 1) = service ORDER BY xid LIMIT 1));
END $$;
