-- Code that runs again after a restore may draw its key from another event than it first did. A call whose key was
-- drawn, and whose row is lost, is unexplained. A new row of its pair with a drawn key may be that call again.

CREATE FUNCTION ferry.is_drawn(key text) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT octet_length(key) = 44 AND key ~ '^[0-9a-f]+$' $$;

-- No open call of the pair up to this index is unexplained.
CREATE TABLE ferry.explained (pair text COLLATE "C" PRIMARY KEY, index bigint NOT NULL) WITH (fillfactor = 20);

-- This gives the key of one of a pair's unexplained calls, or NULL. It needs the keys of the open calls, and the
-- outcomes of all others in the inbox.
CREATE FUNCTION ferry.unexplained(line text, open text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT made.key FROM (
      SELECT key COLLATE "C" FROM ferry.strays WHERE pair = line
      UNION ALL SELECT key FROM ferry.inbox WHERE pair = line AND NOT late
      UNION ALL SELECT unnest(open)
    ) made (key)
    WHERE ferry.is_drawn(made.key)
      AND NOT EXISTS (SELECT FROM ferry.calls c WHERE c.source = split_part(line, ' ', 1) AND c.key = made.key)
    LIMIT 1);
END $$;

-- A lost row that is entered by hand explains its call, but any row that then waits may still repeat it. Each stays
-- here until it is cancelled, or the operator deletes it. Its lost call is one with the same content, if there is any.
CREATE TABLE ferry.doubts (pair text COLLATE "C", key text COLLATE "C", lost text NOT NULL, PRIMARY KEY (pair, key));

CREATE FUNCTION ferry.cast_doubt(line text, entered ferry.calls) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.doubts AS d
  SELECT DISTINCT line, key, entered.key FROM ferry.outbox WHERE pair = line AND verb = 'call' AND ferry.is_drawn(key)
  ON CONFLICT (pair, key) DO UPDATE SET lost = excluded.lost WHERE EXISTS (
    SELECT FROM ferry.calls c WHERE c.source = entered.source AND c.key = d.key
      AND (c.payload, c.bytes, c.legs) IS NOT DISTINCT FROM (entered.payload, entered.bytes, entered.legs))
$$;

-- This gives a pair's next problem of the kind doubt, or NULL. It is empty while only cancelled rows are in doubt.
CREATE FUNCTION ferry.doubt(copy text, line text, waiting text, open text[]) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM ferry.fence(copy);
  RETURN coalesce(
    'call ' || waiting || ' and the later rows wait, since any of them may repeat call ' || ferry.unexplained(line, open)
      || ', whose row is lost: enter that row again, or if none of them repeats it, delete its stray, '
      || 'which it has once it has ended',
    (SELECT CASE WHEN c.cancel THEN '' ELSE format('call %s waits, since it may repeat call %s, which was entered by '
        || 'hand: cancel each row in ferry.doubts that repeats such a call, and delete the others from there',
        d.key, d.lost) END
      FROM ferry.doubts d JOIN ferry.calls c ON c.source = split_part(line, ' ', 1) AND c.key = d.key
      WHERE d.pair = line ORDER BY c.cancel, c.made_at LIMIT 1));
END $$;
