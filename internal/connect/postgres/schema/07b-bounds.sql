-- What a peer sends must not grow without bound when it is stored, or when a backup prints it.

-- An error's message may quote a peer's value.
CREATE OR REPLACE FUNCTION ferry.report(pair text, kind text, message text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO ferry.problems AS p VALUES (pair, kind, left(message, 1000))
  ON CONFLICT ON CONSTRAINT problems_pkey DO UPDATE SET message = excluded.message, times = p.times + 1
$$;
UPDATE ferry.problems SET message = left(message, 1000) WHERE octet_length(message) > 1000;

-- A number in jsonb is printed with all its digits. An exponent of two digits makes it some twenty times as long.
CREATE FUNCTION ferry.may_swell(bytes bytea) RETURNS boolean LANGUAGE sql IMMUTABLE
AS $$ SELECT encode(bytes, 'escape') ~ '[0-9][eE][+-]?[0-9]{3}' $$;

-- This gives NULL for what is no JSON, and for JSON whose numbers print 64 times as long as the whole was.
CREATE OR REPLACE FUNCTION ferry.json(bytes bytea) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  parsed jsonb;
  number jsonb;
  room bigint := 64::bigint * octet_length(bytes);
BEGIN
  parsed := convert_from(bytes, 'UTF8')::jsonb;
  IF ferry.may_swell(bytes) THEN
    FOR number IN SELECT jsonb_path_query(parsed, 'strict $.** ? (@.type() == "number")') LOOP
      room := room - octet_length(number::text);
      IF room < 0 THEN
        RETURN NULL;
      END IF;
    END LOOP;
  END IF;
  RETURN parsed;
EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
  RETURN NULL;
END $$;

UPDATE ferry.calls SET result = NULL
WHERE CASE WHEN result IS NOT NULL AND ferry.may_swell(result_bytes) THEN ferry.json(result_bytes) IS NULL END;
SET CONSTRAINTS ALL IMMEDIATE;
