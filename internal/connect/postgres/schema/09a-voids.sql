-- Clocks say when an early offer is given up, and they may be wrong. So its call may be offered after all, and is then
-- refused, since reserve runs once. See journal/bugs/wrong-clock-reserves-a-call-twice.md.

-- Another call with the same index has another deadline.
CREATE TABLE ferry.voids (pair text COLLATE "C", index bigint, deadline timestamptz, PRIMARY KEY (pair, index, deadline));

CREATE OR REPLACE FUNCTION ferry.void_early(copy text, line text, number bigint, offered timestamptz, arrived boolean)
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
    DELETE FROM ferry.voids WHERE pair = line AND index <= (SELECT decided FROM ferry.pairs WHERE pair = line);
    INSERT INTO ferry.voids SELECT line, number, c.deadline WHERE c.deadline IS NOT NULL ON CONFLICT DO NOTHING;
  END IF;
  IF c.vote <> 'refuse' THEN
    PERFORM ferry.release_void(c);
  END IF;
END $$;

-- While the books differ from the ledger, the calls up to the index maker are reserved, but get no vote.
DROP PROCEDURE ferry.vote_on;
CREATE PROCEDURE ferry.vote_on(
  copy text, line text, lock_ms integer, indexes bigint[], payloads bytea[], longs boolean[], deadlines timestamptz[],
  deals text[], INOUT answers text[], INOUT results bytea[], INOUT failure text, early boolean DEFAULT false,
  documents text[] DEFAULT NULL, maker bigint DEFAULT 0
) LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
  allowed integer;
  checked boolean;
  lacking boolean;
  barred text;
  c ferry.incoming;
  v ferry.vote;
  decided bigint;
  passed boolean;
  unsure boolean;
  other boolean;
  context text;
BEGIN
  PERFORM ferry.fence(copy);
  allowed := ferry.allowance(line, cardinality(indexes));
  checked := ferry.is_checked(copy);
  COMMIT;
  FOR i IN 1 .. allowed LOOP
    c := ferry.new_incoming(line, indexes[i], payloads[i], longs[i], deadlines[i], nullif(deals[i], '')::jsonb);
    c.attachments := nullif(documents[i], '')::jsonb;
    PERFORM ferry.fence(copy), set_config('lock_timeout', lock_ms::text, true), ferry.lock_call(line),
      ferry.lock_call(c.id);
    EXIT WHEN NOT checked OR ferry.is_replaying();
    IF i = 1 THEN
      lacking := ferry.discrepancy() IS NOT NULL;
    END IF;
    barred := coalesce(barred, CASE WHEN lacking THEN ferry.bars_reserve(line, c.index) END);
    EXIT WHEN barred IS NOT NULL AND c.index > maker;
    SELECT r.vote, r.result, (SELECT p.decided FROM ferry.pairs p WHERE p.pair = line), EXISTS (
      SELECT FROM ferry.incoming l WHERE split_part(l.id, ' #', 1) = line AND l.index > c.index AND l.vote <> 'refuse'),
      r.early_at IS NOT NULL, (r.bytes, r.long, r.deadline, r.deal, r.attachments)
        IS DISTINCT FROM (c.bytes, c.long, c.deadline, c.deal, c.attachments), r.result_attachments
    INTO v.answer, v.result, decided, passed, unsure, other, c.result_attachments
    FROM (SELECT) one LEFT JOIN ferry.incoming r ON r.id = c.id;
    c.early_at := CASE WHEN early THEN clock_timestamp() END;
    -- The source has attested two calls with this index. The verdict on the one that arrives releases the row.
    IF unsure AND other THEN
      v := ferry.refuse('another call was offered with this index, so send this one again');
    ELSIF unsure THEN
      UPDATE ferry.incoming SET early_at = c.early_at WHERE id = c.id;
    ELSIF v.answer IS NOT NULL THEN
      NULL;
    ELSIF c.index <= decided THEN
      v := ferry.refuse('the call is already decided');
    -- A gateway passes over calls that are about to expire, and offers them after all if its passes are lost.
    ELSIF passed THEN
      v := ferry.refuse('a later call is already reserved');
    ELSIF EXISTS (SELECT FROM ferry.voids g WHERE g.pair = line AND g.index = c.index AND g.deadline = c.deadline) THEN
      v := ferry.refuse('the call was given up at its deadline by clocks that were ahead, so send it again');
    ELSE
      BEGIN
        v := ferry.run_app('reserve', c, NULL);
        SELECT * INTO v.answer, c.result_attachments FROM ferry.detach(v.answer);
        IF v.answer = 'refuse' THEN
          RAISE SQLSTATE 'FR002'; -- This undoes whatever the function wrote.
        ELSIF NOT coalesce(v.answer = 'accept' OR v.answer = 'defer' AND c.long, false) THEN
          RAISE EXCEPTION 'it must return ferry.accept, ferry.refuse or, for a long call, ferry.defer';
        ELSIF c.result_attachments IS NOT NULL AND c.deal IS NOT NULL THEN
          RAISE EXCEPTION 'a leg has no result, and so no documents with it';
        END IF;
      EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
        GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
        IF v.answer = 'refuse' THEN
          NULL;
        ELSIF ferry.blames_call(SQLSTATE, context) THEN
          v := ferry.refuse('the service failed on this call');
          PERFORM ferry.report(line, 'invalid call', format('reserve failed on call %s: %s', c.index, SQLERRM));
        ELSE
          failure := format('reserve failed on call %s: %s', c.index, left(SQLERRM, 1000));
          EXIT;
        END IF;
      END;
      c.vote := v.answer;
      c.result := v.result;
      INSERT INTO ferry.incoming SELECT c.*;
    END IF;
    IF barred IS NULL THEN
      answers[i] := array_to_string(v.answer || CASE v.answer WHEN 'accept' THEN c.result_attachments END, ' ');
      results[i] := v.result;
    END IF;
    COMMIT;
    EXIT WHEN barred IS NULL AND clock_timestamp() - began > interval '50 milliseconds';
  END LOOP;
  failure := coalesce(failure, barred);
  IF failure IS NULL THEN
    DELETE FROM ferry.problems WHERE pair = line AND kind = 'voting';
  END IF;
END $$;
