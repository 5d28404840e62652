-- A call that has only been offered early may never arrive, if its source is faulty or was put back.

CREATE INDEX incoming_early ON ferry.incoming (destination, early_at) WHERE early_at IS NOT NULL;

CREATE FUNCTION ferry.release_void(c ferry.incoming) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  c.reason := 'void';
  PERFORM ferry.run_app('release', c, NULL);
  -- The next call with this index must not draw the keys that this one did.
  INSERT INTO ferry.key_draws AS r VALUES ('reserve ' || c.id, 1), ('release ' || c.id, 1)
  ON CONFLICT (event) DO UPDATE SET times = r.times + 1;
END $$;

-- This ends a reservation whose votes are all void, unless the call has been offered since the time that it had. If the
-- call has arrived after all, its verdict will come, and it only goes to the back of those that are looked at.
CREATE FUNCTION ferry.void_early(copy text, line text, number bigint, offered timestamptz, arrived boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  call_id text := line || ' #' || number;
  c ferry.incoming;
BEGIN
  PERFORM ferry.fence(copy), set_config('lock_timeout', '1000', true), ferry.lock_call(line), ferry.lock_call(call_id);
  IF arrived THEN
    UPDATE ferry.incoming SET early_at = clock_timestamp() WHERE id = call_id AND early_at = offered;
  ELSIF ferry.hold(copy) IS NULL THEN
    DELETE FROM ferry.incoming WHERE id = call_id AND early_at = offered RETURNING * INTO c;
  END IF;
  IF c.vote <> 'refuse' THEN
    PERFORM ferry.release_void(c);
  END IF;
END $$;

-- This returns reserved if it has only mended the call's reservation, which takes a transaction of its own.
CREATE OR REPLACE FUNCTION ferry.apply_verdict(e ferry.inbox) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  call_id text := e.pair || ' #' || e.index;
  locked boolean := ferry.lock_call(call_id);
  c ferry.incoming;
BEGIN
  DELETE FROM ferry.incoming WHERE id = call_id RETURNING * INTO c;
  IF NOT FOUND OR c.vote = 'refuse' THEN
    -- If reserve has been failing on this call, that is over.
    DELETE FROM ferry.problems WHERE pair = e.pair AND kind = 'voting' AND c.id IS NULL;
    IF e.verdict <> 'rolled_back' THEN
      RETURN CASE WHEN ferry.reserve_again(e) THEN 'reserved' ELSE 'done' END;
    END IF;
  -- A restore has brought back the row of a call that never arrived.
  ELSIF c.early_at IS NOT NULL AND e.verdict <> 'rolled_back' AND NOT e.late
    AND (c.bytes <> coalesce(e.payload, '') OR e.attachments IS NOT NULL) THEN
    PERFORM ferry.release_void(c);
    RETURN 'reserved';
  ELSIF e.verdict = 'pending' THEN
    c.pending := true;
    c.early_at := NULL;
    INSERT INTO ferry.incoming SELECT c.*;
    PERFORM ferry.post_completion(c);
  ELSE
    PERFORM ferry.compare_results(e, c);
    c.result := e.result;
    c.reason := e.reason;
    PERFORM ferry.run_app(CASE e.verdict WHEN 'executed' THEN 'commit' ELSE 'release' END, c, NULL);
  END IF;
  RETURN 'done';
END $$;
