-- Code that runs again after a restore may draw its key from another event than it first did. A call whose key was
-- drawn, and whose row is lost, is unexplained. A new row of its pair with a drawn key may be that call again.

-- No open call of the pair up to this index is unexplained.
CREATE TABLE ferry.explained (pair text COLLATE "C" PRIMARY KEY, index bigint NOT NULL) WITH (fillfactor = 20);

-- This gives the key of one of a pair's unexplained calls, or NULL. It needs the keys of the open calls, and the
-- outcomes of all others in the inbox.
CREATE FUNCTION ferry.unexplained(copy text, line text, open text[], drawn text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM ferry.fence(copy);
  RETURN (
    SELECT made.key FROM (
      SELECT key COLLATE "C" FROM ferry.strays WHERE pair = line
      UNION ALL SELECT key FROM ferry.inbox WHERE pair = line AND NOT late
      UNION ALL SELECT unnest(open)
    ) made (key)
    WHERE made.key ~ drawn
      AND NOT EXISTS (SELECT FROM ferry.calls c WHERE c.source = split_part(line, ' ', 1) AND c.key = made.key)
    LIMIT 1);
END $$;
